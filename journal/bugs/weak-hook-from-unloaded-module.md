# A library calls a weak hook of a module that was never loaded
Kind: wrong answer. State: partly fixed.

**Found by** a model tester.

**How it showed.** A library calls a weak function only if it is defined. One module defines it, and is never loaded. The live recorded server calls it all the same, and the plain one does not.

**Cause.** A name got [a slot](library-of-two-modules.md) only if two modules gave it different definitions. One that gave none did not count.

**Fix.** A weak name whose address the library's code takes gets a slot too, if some module that needs the library lacks it. That module fills the slot with 0.

**What is still open.** An address among the library's data is a constant, so it cannot follow the slot. To give it the slot's jump, as other functions get, would make the wrong call a crash.
To refuse the link would stop servers that always load the module with the hook.

**Cost.** Servers must be linked again.

**Test.** `tests/e2e/servers/test_module_loading.py::test_a_library_finds_no_weak_hook_in_a_module_that_is_not_loaded`, which was an expected failure. Its case `table` still is.
