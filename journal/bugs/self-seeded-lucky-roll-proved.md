# One more roll of the dice was proved in a game that seeds itself
Kind: wrong answers. State: fixed.

**Found by** a model tester, as self-seeded-lucky-roll-proved.

**How it showed.** "Fixed" for [an extra roll](lucky-roll-proved.md), if the game took its seed from `std::random_device` or the time. A server has no other.

**Cause.** The rooms of other seeds kept the recorded readings, so they all had the recorded dice.

**Fix.** Each has other random bytes, and a wall clock that is some seconds ahead. If that leads the game to what the live room did not read, it is played with the recorded clock, and then with the recorded bytes too.
A game that reads either in its first 90 s gets these rooms even if the shifted plays had new rooms.

**Not chosen.** Other readings in those new rooms. Any failure counts there, and a server that draws other keys reads the recorded packets as garbage.

**Cost.** Up to 32 more plays for such a game's early mark. A process's id is still the recorded one.

**Test.** `tests/e2e/checks/test_obligations.py::test_nor_is_it_in_a_game_that_seeds_itself`.
