# No patch got a verdict on the mark of a server's take-over
Kind: other promises. State: fixed.

**Found by** a model tester, as server-take-over-takes-no-patch.

**How it showed.** `inconclusive`, since "the recorded build does not open its room again". Neither `--from` nor `rebase` helped.

**Cause.** A server's set-up reaches all of its code, so every graft compares step 0. A session that took another over lacks what that one read in set-up, such as the result of `bind`.

**Fix.** That is now the reason given. A difference is true of the recorded world however it was set up, so "Differs" needs no such comparison. Any other verdict needs `--from`.

**Not chosen.** Copying those readings into the new session, which would leave the stored ones as they are.

**Cost.** A harmless patch there is `inconclusive` without `--from`.

**Test.** `tests/e2e/servers/test_patched_servers.py::test_a_take_overs_mark_takes_a_patch`.
