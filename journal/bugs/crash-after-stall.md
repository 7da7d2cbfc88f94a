# A crash after a stall re-ran as identical
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A step read a file, stalled for 10 s, read another and crashed. The crash's mark did not crash again.

**Cause.** Of the step's two records, the one with more bytes won. The hang's had its readings inline, and the crash's only the names of objects.

**Fix.** `furthest_of` compares the readings once they are loaded, which also mends stored marks.

**Cost.** A step with two unfinished records has both records' objects fetched.

**Test.** `test_stalls.py::test_each_mark_of_a_step_has_all_that_it_had_read`.
