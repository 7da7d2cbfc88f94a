# A real change is `inconclusive` if the patch also reshapes a struct that the game casts
Kind: refusals. State: open.

**Found by** a model tester, with six ways to cast structs. In four, 0.3.0 said "Differs", and the report now only says that the state may differ in that step. Harmless patches and a proof were as before.

**Cause.** Two structs that lie in the same memory, and whose first fields have other names or types, look like [a pointer to a deleted object](stale-pointer-differs.md).

**Fix.** None. To go by the first fields' sizes would trust a stale pointer whenever both structs start with a pointer.

**Test.** `tests/e2e/patch/test_stale_pointers.py::test_a_struct_that_is_cast_is_not_taken_for_one`, which is expected to fail.
