# The other plays left out custom kinds, leavers and the order of arrival
Kind: verdict. State: fixed.

**Found by** a model tester, with half fixes of races.

**How it showed.** "Proved" for half a fix if the inputs had a kind of the game's own, if the player joined before the window and
left in it, or if the higher id had come first.

**Cause.** Only kind 0 moved against other players. A leaver whose join was not known stayed away after the first lap. Inputs were
sorted by client, and their sequence numbers lost their gaps.

**Fix.** A client's actions of custom kinds keep their order, and move against other clients'. Taking the frequent ones for inputs
[was wrong](custom-leave-then-inputs.md). A leaver whose join is not known leaves only in the last lap. Inputs keep their places
unless the server always sorts them, and gaps in sequences are kept.

**Cost.** None measured.

**Test.** `tests/e2e/checks/test_other_plays.py::test_actions_of_the_games_own_kinds_are_moved_against_each_other` and the two after it,
seen to fail without the fix.
