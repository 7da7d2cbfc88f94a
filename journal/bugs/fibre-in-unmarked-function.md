# A fibre that waited in a function with no write marks diverged
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** An interpreter with computed gotos ran in a fibre. Its mark diverged from a checkpoint, but not from step 0.

**Cause.** Such a function disowns the marks as it is entered, in a byte of the process. A restored fibre resumes inside it.

**Fix.** A process that restores a world looks for that instruction in the marked code, and trusts no marks if it is there. That covers built games too.

**Cost.** Re-runs of a build with such a function track writes the slower way, whether or not it has fibres.

**Test.** `test_odd_code.py::test_a_fibre_that_waits_in_a_function_with_no_marks`.
