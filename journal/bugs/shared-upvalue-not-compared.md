# Whether two Lua closures share an upvalue was not compared
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a patch that gives each closure its own counter, until one of them counts.

**Cause.** Upvalues were compared only by their values.

**Fix.** Each upvalue's place is paired with one in the other world. If one is paired with two, and one of those closures assigns to it, the verdict is `inconclusive`. Moving a constant out of a loop is still no difference.

**Cost.** One more part to compare for each upvalue. Not measured.

**Test.** `tests/e2e/patch/test_undeclared_state.py::test_whether_closures_share_an_upvalue_matters_if_they_assign_to_it`.
