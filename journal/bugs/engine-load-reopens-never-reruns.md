# A restored engine could not read a file that it had opened with `O_CREAT`
Kind: re-run. State: partly fixed.

**Found by** a model tester.

**How it showed.** `load` opened a data file with `O_CREAT` or "a+", and only read it. `rerun` exited 2, and said that the game had changed it.
A static that writes default settings and reads them, or sets a variable before it gets it, diverges once the session's start is gone (engine-default-config-diverges).

**Cause.** Old answers were given only about a path that the step had done nothing to.

**Fix.** They are also given if it has only made sure that the file is there.
**A path that it has written or set is still refused.** The kept answers do not say after which writes they were read, so a patch that writes another default would get the old one, and pass. That needs a change of their format, which was not tried.

**Cost.** None that is known.

**Test.** `test_a_restored_engine_reads_it_again` in `tests/e2e/replay/test_engines_files.py`. `made_if_missing` and `to_append` were seen to fail without the fix. `written_first` and `set_first` are expected to fail.
