# `init` ignored settings that were given as variables
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `TICKREC_COPIES=5 tickrec init` wrote files with three copies.

**Cause.** It looked only at flags, so as not to inherit another cluster's file.

**Fix.** It takes variables too.

**Cost.** None.

**Test.** `tests/e2e/install/test_options.py::test_init_takes_its_settings_from_variables_too`, seen to fail without the fix.
