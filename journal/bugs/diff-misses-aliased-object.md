# `diff` and `history` missed an object with two pointers
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** With `vector<Enemy*> enemies` beside `Enemy* target`, `diff` of `enemies` said "No value differs" of an enemy that lost health.

**Cause.** Both followed a pointer only if it was the whole world's first route to its target.

**Fix.** `diff` follows the other pointers last, so that a value keeps its usual path. `history` follows the asked value's own pointers to objects that only
plain pointers hold.
The first try no longer showed where a pointer was aimed.

**Cost.** `diff` and `history` visit more objects. That was not timed.

**Test.** `test_an_object_with_two_pointers_is_compared` in `tests/e2e/replay/test_diff.py`.
