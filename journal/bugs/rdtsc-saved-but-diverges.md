# One more rdtsc than the room ran shifted the readings that the world keeps
Kind: re-run. State: partly fixed.

**Found by** a model tester, on the change that records instructions.

**How it showed.** The world keeps `rdtsc` results. A profiler, in no scope, takes its epoch once in each process: F8 said "saved", and the mark diverged. Or a patch added a profiler's zone, and was said to differ. A patch that newly read the counter got the real one, and so a verdict by chance. 8,000 zones added 8 kB to each step.

**Cause.** A step's readings were given again in their order.

**Fix.** Each result is filed under its call path: the instruction's place in the source, and up to nine calls or inlinings above it. The link makes a table of those places, with the size of each frame. Addresses would not do, since a compiler copies the code between two tests of one flag. A path that the room did not take follows the recorded one that is most like it, and takes nothing from it. That covers `if (sampling) { Zone zone; think(); } else think();`.

A patch has other places, so it still goes by order, and what the log lacks is made up from the room's clock. If it strayed from the room's order in the step that differs, both builds play that step again with the counter standing still, where order cannot matter. No difference there means `inconclusive`. If it was given made-up results, it must also agree under a second set. That tries two values, so a patch that acts on one reading in a thousand can still get "No difference", as it can with the clock.

To let the counter always stand still, as clocks do, would have cured all of this in a few lines. But a profiler that e554561's manual allows would then measure nothing.

What remains is one place that reads for both, more often in one process than in another. The re-run has nothing to tell those readings apart by. Clang made such a place in the first version of the test, by hoisting the first `rdtsc` of two branches. Giving such a place the value of its neighbour was worked through, and fails when a third reading lies between them.

Nor can F8 say `cannot_rerun`. The room's log of such a step is the same as that of a game which takes one reading there for its world alone, and re-runs. Which reading the world keeps depends on the profiler's state outside it, so this is a case of [that rule](known-2-state-outside.md).

A second reader, also a model, agreed that the cause cannot be mended, and weighed one more idea without building it. A re-run could try each way to match its readings to the room's, and let the live hash judge.
That would rescue the test's game. But 20 readings against 10 can be matched in 184,756 ways, and each try needs a restored process, in every step that the profiler samples.

**Cost.** Games must be rebuilt, and `tickrec-mark` needs libdw. A reading takes 130 to 180 cycles longer, measured on a busy machine. A step with 100 zones logs 700 bytes where it logged 490, and one with 8,000 logs 1,900 where it logged 8,000. For that, the counter moves in strides after about 250 zones. Exact values cannot be had for less, as a room cannot know which of them the world keeps. A patch that strays is played once or twice more.

**Test.** `tests/e2e/replay/test_profilers.py`, seen to fail without the fix, and `tests/e2e/replay/test_instructions.py::test_a_profiler_may_take_its_epoch_once_in_each_process`, which was expected to fail before. `test_one_place_may_read_for_both` is expected to fail.
