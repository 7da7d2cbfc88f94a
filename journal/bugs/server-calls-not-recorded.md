# A server that calls `strptime` or `statfs` cannot be re-run
Kind: refusal. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** F8 said that the mark cannot be re-run, and named the call.

**Cause.** [Neither has a wrapper](../linking-a-server.md).

**Fix.** None was tried in this round. An `OutsideWorld` scope or `TICKREC_ALLOW_IMPORTS` gets round it, if the result does not reach the world.

**Test.** Expected to fail, in `tests/e2e/servers/test_open_server_issues.py`: `test_a_server_may_call`.
