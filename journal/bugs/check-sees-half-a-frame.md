# A check saw half a frame
Kind: wrong answers. State: partly fixed.

**Found by** a model tester.

**How it showed.** A frame waited for its workers for longer than a step. A sum that holds between any two frames failed 7 times in 150.

**Cause.** A step must end in time, wherever the thread that calls `tickrec_end_step` is.

**Fix.** The world says whether that thread is inside a frame: it is ready, polls, or waits with no time-out for a thread, a sync or a look-up. A check is not called then. It gets those steps' actions and messages with the next whole frame, so it misses none. If the window ends first, a note says so.

That left a frame that sleeps, or lasts over 64 steps, since it looks like an idle server. So a second copy of the check is not shown those steps. If the first fails while the server waits,
and the copy passes at that frame's end, the failure is taken back. From then on only the copy runs.

The first try did that for any wait. A model tester's loop of events then passed, though a packet had broken the rule until the next tick (failure-between-frames-taken-back).
That is worse than a false failure. Now only a frame's one wait counts, and only if it is a sleep or for another thread.

To put off every step in which the server waits was rejected. A loop that sleeps after its frame and before `tickrec_end_step` would have its failures reported late, or never at the window's end.

**Cost.** A check on a server that calls `tickrec_end_step` runs twice. A frame that waits several times, or for input, is still seen half done: it looks just like that loop.
The first such failure still stands if the window or a sweep's piece ends inside that frame, or the frame lasts over 4,096 steps.

**Test.** `tests/e2e/servers/test_thread_hooks.py::test_a_check_sees_whole_frames_and_all_their_packets`, and `test_frames_and_rebases.py` beside it.

**What is still open.** Expected to fail, in `tests/e2e/servers/test_open_server_issues.py`: `test_half_a_frame_fails_no_check_though_the_window_ends_inside_it`.
