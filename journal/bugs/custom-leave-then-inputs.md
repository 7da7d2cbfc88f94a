# Plays had a player act after the game's own way to leave
Kind: verdict. State: fixed.

**Found by** a model tester, who tried to break the fix of [custom kinds](custom-kinds-not-nudged.md), which caused it.

**How it showed.** A true fix was inconclusive, since a player fired after its despawn.

**Cause.** That fix took a frequent custom kind for inputs, which go round and round, and so lost their order among the rare
kinds.

**Fix.** No custom kind is an input any more. Each client's keep their order, and move together against other clients'. A client's
first or last action, if it is the only one of its kind among several, also starts or ends its inputs of kind 0.

**Cost.** Custom kinds move by 3 s at most, and do not go on in the 10 s after the recording.

**Test.** `tests/e2e/checks/test_other_plays.py::test_a_games_own_way_to_leave_ends_a_players_inputs`, seen to fail without the fix.
