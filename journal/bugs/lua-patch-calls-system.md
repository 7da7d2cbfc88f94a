# "No difference" for a script's patch that calls os.execute
Kind: verdict. State: fixed.

**Found by** a model tester, on [the fix](unrecordable-patch-gets-verdict.md) for calls that fail only in the sandbox.

**How it showed.** The call failed in the re-run, with no word. In a room it works, and changes the world.

**Cause.** A patch could call anything that the original imports, in case its room had allowed that. Lua's library makes every such game import `system`.

**Fix.** A room now says in its set-up's readings which imports it allows, and a patch may call only those. A session of an older SDK does not say, so its build plays set-up and the same steps once more, and the patch may call what that calls. To allow nothing there would take the verdict from every patch of a game whose room did allow an import.

**Cost.** On an older session a patch costs one more play of the original, and a part of another for each import that it calls. If such a room allowed an import that it did not call in those steps, a patch that does is `inconclusive` until `TICKREC_ALLOW_IMPORTS` names it.

**Test.** `tests/e2e/patch/test_unrecordable_patches.py::test_nor_does_one_that_calls_what_the_original_only_imports`, and for a session of e554561 `tests/e2e/patch/test_hidden_calls.py::test_in_a_session_that_does_not_say_what_its_room_allowed`, seen to fail without the fix.
