# `--junit /dev/stdout >> log` replaced the log
Kind: loss. State: fixed.

**Found by** a model tester who was asked to break an earlier fix.

**How it showed.** All that the log held was gone, and later output went nowhere.

**Cause.** My fix of export-replaces-a-device follows links, and this one leads to a plain file.

**Fix.** An output that is the same file as standard output or error is written through that descriptor.

**Cost.** None.

**Test.** `tests/e2e/replay/test_output_files.py::test_a_report_on_standard_output_joins_the_log_that_it_goes_to`.
