# Half a fix was proved, since its crash was put down to a second leave
Kind: verdict. State: fixed.

**Found by** a model tester. The fix of [a repeated leave](own-leave-repeated.md) caused it.

**How it showed.** A player's first potion crashed the room. A patch that survives one potion and crashes on the second was proved.

**Cause.** The action that sets a bug off is often its player's last, so its kind looked like a leave. The fifth long play saw the crash. It was
then made again with a join before each potion, which filled the bag, and the crash was dropped.

**Fix.** A failure at the repeat of a kind that the failing step has always stands. For another kind, the original must fail in the same way when it
is given that action twice running, as for a join. Asking for an earlier player who fell silent after that action was considered and dropped: an
idle player looks the same.

**Cost.** A true fix of a leave's handler is [inconclusive again](own-leave-fails-later.md) in a game that fails on a second leave. Five cases
that were proved are now expected to fail.

**Test.** `tests/e2e/checks/test_other_plays.py::test_a_failure_at_the_second_use_of_a_players_last_action_stands`, seen to fail without the fix.
