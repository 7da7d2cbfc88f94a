# With `-flto`, an opaque struct with a namesake was unknown
Kind: verdict. State: fixed.

**Found by** a model tester. It came with the fix of [a struct that was read as its namesake](opaque-struct-namesake.md).

**How it showed.** A check of `w.p.hp` was an error, "the type of what this points to is not known", where e554561 read it.

**Cause.** The functions that say which struct is meant were looked for only among those with an address, and `-flto` had inlined them all.
The first guess, that their declarations are missing, was wrong.

**Fix.** Definitions with no address are asked too, if they are external and written in a source file itself. A header's function or a `static` one may be about the namesake.

**Cost.** With `-flto`, the struct stays unknown if its functions are all inlined and are defined in an included file.

**Test.** `tests/e2e/patch/test_lookalikes.py::test_functions_that_are_inlined_across_files_say_it_too`, seen to fail without the fix.
