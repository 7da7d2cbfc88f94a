# `up` erases edits to its settings, and overwrites a studio's
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** A raised `budget` and an added `unsent` were gone after a restart. On a folder of `init`, it replaced
server.toml.

**Cause.** It wrote both files from scratch, and read only server.toml.

**Fix.** It keeps the lines that it does not make, takes the budget, share and copies from whichever file differs from the last start,
and refuses a folder of `init`. A first fix read only the newer file, and a model tester showed that this lost an edit to the other.

**Cost.** None.

**Test.** `tests/e2e/install/test_local_cluster.py::test_edits_to_its_settings_are_used_and_kept`, and the two tests after it. Seen to fail without the fix.
