# A patch's new file was guessed to open, so a patch that crashes was proved
Kind: verdict. State: fixed.

**Found by** the model that wrote the readings, and shown by a model tester.

**How it showed.** The patch appended to `logs/heal.txt`, and the room had no `logs/`.

**Cause.** A file or folder that the log did not know was always taken to be made.

**Fix.** It is made only in a folder that is known to be there: the working folder, `/tmp`, or one that the room used or the patch made. Otherwise the verdict is `inconclusive`, unless `--afresh` is given. A second `mkdir` fails. That the room could *write* in a known folder is still a guess, which only a reading of every folder's permissions would end.

**Cost.** A patch that logs to a folder which the room never used needs `--afresh`.

**Test.** `tests/e2e/replay/test_file_calls.py::test_a_patchs_new_file_is_not_guessed_to_open_in_an_unknown_folder`, seen to fail without the fix.
