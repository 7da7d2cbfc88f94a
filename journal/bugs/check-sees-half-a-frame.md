# A check saw half a frame
Kind: wrong answers. State: fixed.

**Found by** a model tester.

**How it showed.** A frame waited for its workers for longer than a step. A sum that holds between any two frames failed 7 times in 150.

**Cause.** A step must end in time, wherever the thread that calls `tickrec_end_step` is.

**Fix.** The world says whether that thread is inside a frame: it is ready, polls, or waits with no time-out for a thread, a sync or a look-up. A check is not called then. It gets those steps' actions and messages with the next whole frame, so it misses none. If the window ends first, a note says so.

**Cost.** A frame that sleeps, or lasts over 64 steps, is still seen half done: it cannot be told from an idle server.

**Test.** `tests/e2e/servers/test_hooks.py::test_a_check_sees_whole_frames_and_all_their_packets`.
