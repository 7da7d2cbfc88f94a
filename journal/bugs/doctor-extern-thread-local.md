# The doctor called a game unsafe for using another file's thread_local
Kind: verdict. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** "NOT safe to record", though the mark re-ran. Debian's libzstd did the same.

**Cause.** It judged weak references that no library defines.

**Fix.** It skips those. A room still reports one that its server happens to define.

**Cost.** None.

**Test.** `tests/e2e/replay/test_outside_state.py::test_the_doctor_accepts_another_files_thread_local`, seen to fail without the fix.
