# A room's own file was taken for an export, and got "No difference"
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A patch changes step 41 of a 21-minute room. `rerun --build` said "No difference" on a folder recording that had been removed and begun again, and on the import of a whole recording.

**Cause.** [Only an export may leave earlier steps untried](change-before-the-window.md), since someone chose its steps. Any file that starts after step 0, and any import, was taken for one.

**Fix.** A file's own kind is asked, and an imported mark notes whether it came from a room's file.

**Cost.** Those are `inconclusive` until `--from` is given, as is a taken-over room's file. `MarkInfo` has a new field. A mark that e554561 imported lacks it, and still counts as an export's.

**Test.** `tests/e2e/cluster/test_imported_marks.py::test_a_rooms_own_file_is_no_choice_of_steps`, seen to fail without the fix.
