# A step that reads over 48 MiB cannot be marked, and a room's later crashes get no mark
Kind: promise. State: open.

**Found by** a model that listed the manual's exceptions, and then tried on one machine.

**How it showed.** A step read 60 MB. The room counted it as unlogged, and its log named the gap. F8 in that step and three steps later was refused for the gap, and a later press was shortened and re-ran exactly. Of five crashes in one place, three got marks, and the log said of two that the room had failed too often. So nothing is lost in silence, and no answer is wrong.

**Cause.** A step's readings must fit in the ring between a room and its uplink, since the step may not wait for the disk. Crash marks are limited so that one crash loop cannot fill the share that all testers use.

**Fix.** None. Any ring has a largest step, and a larger one only moves the limit, at a cost in every room. To log only a file's name would lose the promise that a re-run needs no disk. A game can read a level over several steps, or in set-up, which may read 1 GiB. The limit on crash marks is wanted.

**Cost.** None.

**Test.** `tests/e2e/record/test_tick_and_hashes.py::test_a_step_that_reads_a_very_large_file_can_be_marked`, expected to fail. `tests/e2e/record/test_unsent.py::test_a_crash_loop_gets_only_a_few_marks_though_the_home_cannot_be_written` shows the other limit.
