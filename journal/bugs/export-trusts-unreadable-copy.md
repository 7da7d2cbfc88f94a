# `export` replaced the only good copy of a mark if another copy was listed but could not be read
Kind: loss. State: fixed.

**Found by** a model reader of the code.

**How it showed.** One bit of a recording was changed. An export of another mark then took the name of the export that had been made of it.

**Cause.** The check for another copy compared the lists of holds, and read no object.

**Fix.** It reads every object of the earlier export from the other copy, but for the shortcut, which only saves time.

**Cost.** Replacing an export reads its mark once more.

**Test.** `tests/e2e/replay/test_output_files.py::test_an_export_is_not_replaced_if_its_recording_has_rotted`, seen to fail without the fix.
