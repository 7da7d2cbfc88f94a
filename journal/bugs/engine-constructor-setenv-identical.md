# A patch whose constructor sets a variable is "Equivalent"
Kind: verdict. State: open.

**Found by** a model tester.

**How it showed.** The patch's global constructor calls `setenv`, in an `OWN_MEMORY` engine whose steps read that variable. Live rooms of the two builds differ, and the verdict was `equivalent`.

**Cause.** A constructor's `setenv` goes to the process unnoted, and a step's `getenv` gets the recorded answer.

**Fix.** None was built. A room could log a digest of its constructors' settings. But no mark of 0.2.0 has one, so every patch on such a mark would be doubted if its engine sets a variable there, as for `TZ`.
To compare each recorded answer with what the constructor set would spare those, but miss a patch that takes a `setenv` out.

**Test.** `test_a_patch_whose_constructor_sets_a_variable_is_not_passed` in `tests/e2e/replay/test_engines_answers.py`, expected to fail.
