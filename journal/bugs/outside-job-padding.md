# An outside job's padding reached the world
Kind: re-run. State: partly fixed.

**Found by** a model tester.

**How it showed.** A job returned structs with padding from a vector, and its saved mark diverged.

**Cause.** The job ran on libc's heap and a real thread's stack, whose leftovers differ in each process.

**Fix.** Each job has a zeroed stack and heap, at an address that the world chooses, and starts with cleared registers. Its input and result lie there too. A call into libc still runs on that stack, so padding that a job copies from its stack after such a call may differ. That is from reading: a job that copied 4 kB of its stack after `snprintf` re-ran exactly. A server must be built again.

**Cost.** Each job maps and unmaps its memory. Its stack is 8 MiB.

**Test.** `test_outside_jobs.py::test_its_result_has_nothing_of_the_process`.
