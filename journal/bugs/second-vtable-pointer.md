# The vtable pointer of a second base kept its old offset
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "Crashed" for a sound patch that moves a virtual function from one base to another, and a false "Differs" on `_vptr` for one that swaps two bases.

**Cause.** Any offset into a vtable was kept if the whole kept its size, though the tables within it had moved. A pointer to a virtual member had the same slip: it was kept when virtual functions were only reordered. So had virtual bases, whose order and fields were no part of their class's layout.

**Fix.** A vtable pointer goes to the table of the same base, which is found by its way to the start of the object. Two pointers into the vtable of one class are equal. A pointer to a virtual member is refused if any function changes its slot, and so is an object whose virtual bases change.

**Cost.** A patch that changes the virtual bases of an object in the world is `inconclusive`. A class with several bases can now gain a virtual function in a hand-over.

**Test.** `tests/e2e/patch/test_counterparts.py::test_each_base_keeps_its_own_virtual_functions`, `test_virtual_bases_that_change_places_are_no_difference` and `test_a_pointer_to_a_virtual_function_is_not_kept_when_they_are_reordered`, seen to fail without the fix.
