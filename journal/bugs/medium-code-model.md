# With -mcmodel=medium, large globals lay outside the world
Kind: re-run. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** Saved marks diverged, and neither the link nor the room said anything.

**Cause.** `.ldata` and `.lbss` came after the runtime's section in the linker's script.

**Fix.** The script puts them with `.data` and `.bss`, and `.lrodata` with the constants.

**Cost.** Games must be rebuilt.

**Test.** `tests/e2e/replay/test_cxx_state.py::test_large_globals_of_the_medium_code_model_are_in_the_world`, seen to fail without the fix.
