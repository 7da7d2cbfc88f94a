# A proof's long plays repeat a game's own way to join
Kind: promise. State: open.

**Found by** a model tester, on e554561 too.

**How it showed.** A true fix is inconclusive in a game that aborts if one player spawns twice.

**Cause.** Each lap plays all actions of the game's own kinds again, and nothing says that one of them is a join.

**Fix.** Not tried. Playing a client's first action only once would do it, but that is the guess which [gave a false
proof](last-action-taken-for-leave.md) when it was made of a last action. A game that uses the kinds for joins and leaves is not
affected.

**Cost.** None.

**Test.** `tests/e2e/test_other_plays.py::test_a_games_own_way_to_join_is_not_repeated`, expected to fail.
