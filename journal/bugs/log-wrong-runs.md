# `log` denied runs of an optimised line, and invented others
Kind: verdict. State: partly fixed.

**Found by** a model tester.

**How it showed.** At `-O2`, `log` said "The line did not run" of a line that ran six times.

**Cause.** The compiler copies and moves code, and turns a branch into code that always runs. Its table of lines then cannot say when a line ran.

**Fix.** `log` asks whether the unit is optimised. If so, it no longer says "did not run", says that runs may be missing or false, and gives `exact: false`. The
runs that it lists are still those of gdb.

**Test.** `test_log_says_when_a_line_has_no_code_or_does_not_run` in `tests/e2e/replay/test_debugging.py`, and `test_log_knows_whether_clang_has_optimised` in
`tests/e2e/replay/test_whole_searches.py`.
