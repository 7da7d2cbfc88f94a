# Two Lua functions with the same code were taken for one
Kind: verdict. State: fixed.

**Found by** a model tester, on ff0cc037 too.

**How it showed.** A patch that stores the empty function `dead` in place of the empty function `idle` was `equivalent`.

**Cause.** Functions were compared only by their code and upvalues.

**Fix.** In worlds that had the same bytes, two prototypes differ. After a play from step 0, a prototype that is paired with another than at first is `inconclusive`.

**Cost.** A patch that merges two such functions is reported as a difference once it stores the other.

**Test.** `tests/e2e/patch/test_scripts.py::test_so_is_a_function_in_place_of_one_with_the_same_code`.
