# A step that reads over 48 MiB cannot be marked, and a room's later crashes get no mark
Kind: promise. State: fixed.

**Found by** a model that listed the manual's exceptions, and then tried on one machine.

**How it showed.** A step read 60 MB. The room counted it as unlogged, and its log named the gap. F8 in that step and three steps later was refused for the gap, and a later press was shortened and re-ran exactly. Of five crashes in one place, three got marks, and the log said of two that the room had failed too often. So nothing is lost in silence, and no answer is wrong.

**Cause.** A step's readings must fit in the ring between a room and its uplink, since the step may not wait for the disk. Crash marks are limited so that one crash loop cannot fill the share that all testers use.

**Fix.** A step may read 512 MiB, which is half of the ring. The old limit had kept one run well inside the uplink's buffer of 256 MiB, so the uplink now keeps one larger run on top of that
until it is sent. It also cuts readings into objects as it goes, where it first copied them all. Any ring has a largest step, and to log only a file's name would lose the promise that a re-run
needs no disk. So a limit stays, in docs/limits.md. The limit on crash marks is wanted.

**Cost.** Only a room that reads so much pays: its uplink has about three copies for a moment, and answers no press while it compresses them.

**Test.** `tests/e2e/record/test_tick_and_hashes.py::test_a_step_that_reads_a_very_large_file_can_be_marked`, and `test_log_backlog.py::test_nor_does_one_that_is_larger_than_the_uplinks_buffer`. `tests/e2e/record/test_unsent.py::test_a_crash_loop_gets_only_a_few_marks_though_the_home_cannot_be_written` shows the other limit.
