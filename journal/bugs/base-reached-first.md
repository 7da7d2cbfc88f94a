# A false "Differs" if a reordered base is reached before its subclass
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** The world has a `vector<Unit*>` before a `vector<Boss*>` of the same objects, and `Unit` has no vtable. A patch that only reorders `Unit`'s fields is "Differs". With the `Boss*` first it is "No difference".

**Cause.** By the report and the code, the block is first paired as a `Unit`. `Match::place_of` finds no `Boss` in that, and so takes the second pointer for one to `Unit`'s first field, which has moved.

**Fix.** None was tried, for lack of time. A pointer to a subclass of a value that is already paired would have to agree with it at that value's start.

**Cost.** None.

**Test.** `test_a_base_that_is_reached_before_its_subclass_may_be_reordered` in `tests/e2e/patch/test_sharing.py`, which is expected to fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). A pointer now agrees with a base that was reached before its subclass.
