# `history` missed a pointer's new target if that had the old one's path
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** After `enemies.erase(enemies.begin()); target = enemies[0].get();`, `history target` listed no change. Nor did it for an iterator that moves along a `std::list`.

**Cause.** A pointer's digest was of its printed path: `&enemies[0]` both times, and one text for all of a list's nodes.

**Fix.** For `history`, a pointer that does not own its target counts by its address too.

**Cost.** A pointer that is set again after its vector has grown is listed too, with the same text as before.

**Test.** `test_a_new_target_is_listed_though_it_has_the_path_of_the_last` in `tests/e2e/replay/test_history.py`, seen to fail without the fix.
