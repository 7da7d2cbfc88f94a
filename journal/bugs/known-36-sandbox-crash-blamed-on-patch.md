# A patch was said to crash for a call that only the sandbox refuses
Kind: wrong answers. State: fixed.

**Found by** a model tester: known-36-sandbox-crash-blamed-on-patch.

**How it showed.** "Crashed" for a patch that asserts that it got a socket, even in an `OutsideWorld` scope.

**Cause.** An unrecordable call was reported with the step's answer, which a crashed step does not send. One in a scope was not noted at all.

**Fix.** The game's process reports such a call as it dies. For scopes, seccomp asks the parent about calls that make sockets, pipes, timers and the like. The parent refuses them as before, and notes the step of each kind's first refusal. A patch that stops in that step is `inconclusive`.

**Not chosen.** Trapping those calls in the game's process. That kills a thread which has blocked all signals, as a library's often has.

**What stays.** A crash in a step that the live room did not finish is `crashed`, since a game may log as it dies (crash-that-logs-called-inconclusive). In an earlier step, [it depends on the call](syslog-hides-a-crash.md). A stop in a later step than the refusal is still `crashed`. So is one in a scope, if the call is not listed or a container's own seccomp supervisor leaves tickrec none.

**Cost.** Each such call waits for the parent.

**Test.** `tests/e2e/patch/test_hidden_calls.py`.
