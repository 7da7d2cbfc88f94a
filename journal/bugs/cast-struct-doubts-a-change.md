# A real change is `inconclusive` if the patch also reshapes a struct that the game casts
Kind: refusals. State: fixed, unless the patch moves the bytes that both structs read.

**Found by** a model tester, with six ways to cast structs. In four, 0.3.0 said "Differs", and the report only said that the state may differ in that step. Harmless patches and a proof were as before.

**Cause.** Two structs that lie in the same memory, and whose first fields have other names or types, look like [a pointer to a deleted object](stale-pointer-differs.md).

**Fix.** It need not be known which of the two is right, if both pair each byte that they share with the same byte of the patch's world, and share no others there. A patch that keeps a cast working does just that.
To go by the first fields' sizes would have trusted a stale pointer whenever both structs start with a pointer.

**What stays.** If the two pair a shared byte otherwise, 0.3.0's "Differs" was unsound: it said so of a harmless new field that a stale pointer happened to read. The same doubt meets a patch that adds one field to the common start of both structs.

**Test.** In `tests/e2e/patch/test_stale_pointers.py`: `test_a_struct_that_is_cast_is_not_taken_for_one`, with five casts, and the test after it, which 0.3.0 fails. The tester's six games were not kept.
