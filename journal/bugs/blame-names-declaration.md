# `blame` named a struct's declaration
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** For an assignment of a struct with a string, it named the line `struct Enemy {`.

**Cause.** The compiler's own `operator=` counted as the game's code.

**Fix.** An artificial method, other than a lambda, counts as a library's.

**Cost.** None that is known.

**Test.** `test_blame_names_an_assignment_and_not_its_struct` in `tests/e2e/replay/test_whole_searches.py`.
