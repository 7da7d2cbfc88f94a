# A gateway carried out an HTTP request that had been given up, over later edits
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A script sent `fixed` to a paused gateway, gave up and used the other. Someone reopened the mark. The first gateway woke and stored `fixed` as the newest edit, and `release --status fixed` took the mark. A drain was undone in the same way.

**Cause.** The command's calls carry a timeout and a nonce. An HTTP request has neither, and nothing looked whether its sender was still there.

**Fix.** No request but a `GET` or a `HEAD` is begun if its sender has closed the connection. The tester's cases with a pause then pass. The one with a partition still fails: the kernel sends the request again, and its close only after that is acknowledged. Nothing in a request says when it was sent, so no server can tell it from a new one. An edit with `was` is refused then. The tester showed it with the command too, whose link failed just after it had connected: a call's timeout counts from its arrival. A date from the caller would make edits rest on a laptop's clock, and was not built.

**Cost.** A client that half closes before the answer, or does not wait for it, may get 503 with nothing done.

**Test.** `test_an_edit_that_was_given_up_does_not_undo_a_later_one` in `tests/e2e/cluster/test_api.py`, seen to fail without the fix. The next was then expected to fail.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: a change undoes nothing that came after its version, or after its first bytes arrived. The test is now `test_an_edit_that_the_network_delays_does_not_undo_a_later_one`.
