# No harmless patch from step 0 was equivalent for an engine with a stream
Kind: other promises. State: fixed.

**Found by** a model tester, as engine-with-streams-inconclusive.

**How it showed.** A patch that added a field was `inconclusive`: "a library's settings cannot be read".

**Cause.** The comparison read the global locale from the world. An `OWN_MEMORY` engine keeps it outside.

**Fix.** It is read only if it is in the world.

**Cost.** None.

**Test.** `tests/e2e/patch/test_library_settings.py::test_an_engines_stream_leaves_no_setting_in_doubt`.
