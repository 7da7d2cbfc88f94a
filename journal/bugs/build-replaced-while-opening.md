# A library that was rebuilt while its room opened was stored in place of the one that ran
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** F8 said saved, and every mark of the session diverged in step 1.

**Cause.** The room loaded the library by its path, and the uplink read that path after `create`, which can take as long as a level's load.

**Fix.** The room opens and hashes the file before it loads it, and hands the uplink that descriptor. A file that is renamed into place later does no harm. If one was put there during the load itself, or the file was overwritten in place, the room does not open, and says why.

**Cost.** The library is read once more as a room opens. The link's version is `trlink04`.

**Test.** `tests/e2e/record/test_server_habits.py::test_the_build_that_ran_is_stored_though_another_took_its_place` and `tests/e2e/record/test_server_habits.py::test_a_room_does_not_open_if_its_build_was_changed_in_place`, seen to fail without the fix.
