# `log --if` of a reference always held
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `--if flag` of a `bool&` printed every run.

**Cause.** Python takes any reference or struct of gdb for true.

**Fix.** A reference is followed, and a struct is an error.

**Cost.** A condition that is a struct is now an error.

**Test.** `test_log_reads_containers_and_references` in `tests/e2e/replay/test_whole_searches.py`.
