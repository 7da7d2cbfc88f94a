# In a check, every field of a struct of unknown type was nil
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `expect(w.door.angle ~= 90)` passed in `find` and `batch`, though the angle was 90. `door` pointed to [an opaque struct with a namesake](opaque-struct-functions-in-a-scope.md).

**Cause.** A pointer to what has no known type reads as a text, and Lua gives nil for any field of a text. So it did for a `void*`, a dangling pointer, a script's userdata, an enum and a `std::string`. The check of paths, which was first suspected, was never reached.

**Fix.** A field of a text is an error, and for such a pointer the error says that its type is not known. Only a text that the game's own script holds still gives nil, as it does in the script. A key that is a whole path, as in `w["unit.hp"]`, was nil too, and is an error.

**Cost.** Each text that a check reads from a script is noted for the step. A check that tells a variant's string from its struct by a nil field must use `type`.

**Test.** `test_a_field_that_cannot_be_read_is_not_nil` and `test_a_scripts_values_keep_the_scripts_meaning` in `tests/e2e/checks/test_check_comparisons.py`, seen to fail without the fix.
