# A library calls a weak hook of a module that was never loaded
Kind: wrong answer. State: open.

**Found by** a model tester.

**How it showed.** A library calls a weak function only if it is defined. One module defines it, and is never loaded. The live recorded server calls it all the same, and the plain one does not.

**Cause.** The undefined weak name is bound to that module's definition, whether or not the module is loaded. The code was not traced further.

**Fix.** None was tried. It was found too late for a change to be tested.

**Test.** `tests/e2e/servers/test_module_loading.py::test_a_library_finds_no_weak_hook_in_a_module_that_is_not_loaded` is expected to fail.
