# "No difference" for a script's patch that calls os.execute
Kind: verdict. State: partly fixed.

**Found by** a model tester, on [the fix](unrecordable-patch-gets-verdict.md) for calls that fail only in the sandbox.

**How it showed.** The call failed in the re-run, with no word. In a room it works, and changes the world.

**Cause.** A patch could call anything that the original imports, in case its room had allowed that. Lua's library makes every such game import `system`.

**Fix.** A room now says in its set-up's readings which imports it allows, and a patch may call only those. A session of an older SDK does not say, so it keeps the old rule, and the wrong answer. To allow nothing there would take the verdict from every patch of a game whose room did allow an import.

**Cost.** Servers must be linked with the new SDK.

**Test.** `tests/e2e/test_unrecordable_patches.py::test_nor_does_one_that_calls_what_the_original_only_imports`.
