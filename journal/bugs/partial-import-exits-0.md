# `import` exited 0 though part of the file was not saved
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A full share took the mark and refused its widening. The command said so and exited 0, so a script would go on to delete the file.

**Cause.** Only the first hold decided the exit code.

**Fix.** It exits 3 if any hold or edit was left out.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_export.py::test_an_import_names_only_the_window_that_had_room`, which now expects 3, and was seen to fail without the fix.
