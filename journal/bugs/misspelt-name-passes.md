# A misspelt name passed a check
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `message.text`, a global without `world.` or an enumerator without quotes read as `nil`, which differs from everything.

**Cause.** Steps, actions, messages and the globals were plain tables.

**Fix.** An unknown field of those is an error. So is a global that the check reads and nowhere assigns to. The first try missed `_G.last = ...`, and refused that check.

**Cost.** `not step.absent` is an error now. `test_a_check_pays_only_for_messages_that_it_reads` had that, and now asks `rawget`.

**Test.** `tests/e2e/checks/test_silent_passes.py`.
