# The varargs of an edited Lua function were not compared while it waited
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "Differs" in step 70, for a patch that gives a coroutine another argument in step 60 and also edits its function.

**Cause.** They were [put off with its temporaries](waiting-expression-no-verdict.md), though they are the caller's work.

**Fix.** They are compared at once if both calls have as many. A patch that names one of them changes their number, and is put off as before.

**Cost.** None.

**Test.** `tests/e2e/patch/test_counterparts.py::test_the_varargs_of_an_edited_function_differ_at_once`, seen to fail without the fix.
