# A game's own way to join is still repeated if the failing step has one
Kind: promise. State: open.

**Found by** a model, while fixing [other joins](own-join-is-repeated.md).

**How it showed.** A true fix of a join's handler is inconclusive in a game that aborts if one player spawns twice. So is one of a newcomer's
last action, which is taken for its leave.

**Cause.** The action that sets the bug off must be repeated, and may not be a join at all.

**Fix.** None. Playing it once would prove a patch that only makes a pool of spawns larger. Each lap would need new players, whose ids and
data a proof cannot make up. Taking that last action for no leave was tried and dropped: a patch whose leave frees nothing looks the same.
A game that uses the kinds for joins and leaves is not affected.

**Cost.** None.

**Test.** `tests/e2e/checks/test_other_plays.py::test_a_crash_in_what_looks_like_a_join_or_a_leave_can_be_proved_fixed`, expected to fail.
