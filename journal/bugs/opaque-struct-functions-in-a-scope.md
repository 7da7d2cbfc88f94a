# An opaque struct with a namesake was unknown if its functions were in a namespace or a class
Kind: verdict. State: fixed.

**Found by** a model tester. It came with the fix of [a struct that was read as its namesake](opaque-struct-namesake.md).

**How it showed.** A patch's difference in `state* door` was `inconclusive`, and a check [read its fields as nil](field-of-a-text-is-nil.md).

**Cause.** Only the functions at a source file's top level were asked which struct it means.

**Fix.** Those in namespaces and classes are asked too, and references count as pointers do. A declaration and a definition must have one linkage name, since scopes share plain names.

**Cost.** None. The struct stays unknown where the compiler describes no such function, as Clang may not for a class's. A check that reads it is then an error.

**Test.** `test_functions_of_a_scope_say_which_struct_is_meant` in `tests/e2e/patch/test_lookalikes.py`, seen to fail without the fix.
