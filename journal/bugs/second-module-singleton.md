# A server freed a singleton twice if it opened only the second of two modules
Kind: wrong answer. State: fixed.

**Found by** a model tester of [the fix](names-not-bound-as-by-the-loader.md) that caused it.

**How it showed.** Two modules had one inline function with a static vector. The server opened, closed and opened the second, and crashed.

**Cause.** The loader never unloads the file in which it first finds a unique symbol. `tickrec-link` took that for the first module that was named. So the second was unloaded, which destroyed the vector and left its guard set.

**Fix.** `loading.cpp` decides it as files are loaded. The variable still lies among one file's globals, so a reload of that file passes over it.

**Cost.** None.

**Test.** `tests/e2e/servers/test_module_loading.py::test_two_modules_with_one_singleton_are_opened_again`, seen to fail without the fix.
