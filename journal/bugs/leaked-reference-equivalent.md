# A patch that leaked a reference was "Equivalent"
Kind: verdict. State: partly fixed.

**Found by** a model tester.

**How it showed.** It never destroyed a copy of a `shared_ptr`. Later, in live rooms, a `weak_ptr` expired with one build and not with the other.

**Cause.** A `shared_ptr`'s count was not compared.

**Fix.** Another count is a doubt, if nothing could explain it.
**It is still passed over** if the patch changes a type or its globals, if a value is ignored, and in a server. A new field, an ignored value or a stack may hold a rightful copy, and none of those is walked.

**Cost.** None that is known.

**Test.** `test_a_reference_that_is_not_dropped` in `tests/e2e/patch/test_leaking_patches.py`, seen to fail without the fix. Its case `with_a_new_field` is expected to fail.
