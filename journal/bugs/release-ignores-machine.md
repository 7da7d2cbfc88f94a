# `release --machine X` ignored the option, and released every machine's marks
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** It said "Released 3 marks", of three machines.

**Cause.** Every setting was a hidden option of every command, and some read like filters.

**Fix.** A command that runs no server refuses the settings that only servers and rooms read. That covers `--zone` and `--data`, and `marks`, `status` and `drain` too.

**Cost.** A script that gives such a flag to every command must drop it, or use the variable.

**Test.** `tests/e2e/install/test_options.py::test_a_release_refuses_a_setting_that_reads_like_a_filter`, seen to fail without the fix.
