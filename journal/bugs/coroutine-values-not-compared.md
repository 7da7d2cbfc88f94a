# A suspended coroutine's varargs and temporaries were not compared
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "No difference" for `f(...)` after a wait, or for `hurt(dose * wait(90))`, with another value pending. Also for a change to the metatable of strings.

**Cause.** Only named locals were read, and only the globals and the registry.

**Fix.** A frame also has its varargs and the registers below the call that it is in, or a C function's stack. In a function that the patch edits, a register may mean something else, so a difference there is `inconclusive`. The metatable of strings is compared. A frame that waits inside a metamethod has stale registers among its live ones, and only its locals and varargs are read.

**Cost.** A patch that rearranges an expression in which a coroutine waits can be inconclusive, [if it still waits in the last step](waiting-expression-no-verdict.md).

**Test.** `tests/e2e/patch/test_undeclared_state.py::test_what_a_coroutine_holds_without_a_name_is_compared`, seen to fail without the fix, and `test_the_metatable_of_strings_is_compared`.
