# Write marks could add over 2 ms to a step by design
Kind: promise. State: partly fixed.

**Found by** a model tester's audit, and by reading the journal.

**How it showed.** A long step in a room with no idle time kept its marks for 3 ms more. Within `parallel_for` they had no bound at all.

**Cause.** The 3 ms was a choice, to save hashes on a full core. A step could not escape while other threads were in its code, since they might be between the two jumps of a detour.

**Fix.** The 3 ms is gone. A step now escapes in the middle of a loop: it signals the job threads, and swaps the code without waiting for them. Each runs its handler before any more of the game, and moves itself by the detours that were set aside. One that is in the middle of a mark is signalled again. While the tick thread waits for jobs, their time counts. Escaping only between jobs would have left a quarter of a loop unbounded.

Brawl with 64 players, beside its unrecorded twin, on a shared 32-core virtual machine at a load of about 60. Each of 900 steps was played five times, in both builds at once:

| Added CPU time | e554561 | Now |
|---|--:|--:|
| A step's median of five: p50, p99, the worst, in µs | 407, 1,177, 1,664 | 403, 1,275, 3,048 |
| Those over 2 ms, of 900 | 0 | 2 |
| Single plays over 2 ms, of 4,500 | 175 | 196 |
| Single plays in which the twin was over 2 ms slower | 39 | 65 |
| Unhashed, of 4,500 | 0 | 0 |
| Unhashed with four rooms on a core, of 3,600 | 0 | 0 |

So on this machine Brawl shows no gain, and no loss beyond the noise. It has marks only for its first few steps, and no loop. Nothing was measured on a quiet machine.

What remains: a stalled or crowded machine, which took 158 of a fleet's 35.8 million light steps past 2 ms; megabytes read in a step, which must be copied before they change; a sudden rewrite of a large world; and the error of the estimate.

None of these can be bounded. No program runs while its machine is stalled. Bytes that a step reads must be copied before the game or another process changes them, and the only other choice is a gap. Of ten steps that each read one file, on a busy machine, none passed 2 ms at 2 MiB, seven did at 4 MiB, and all at 16 MiB. A rewrite shows only once it has begun, and an exact estimate would need a look at every instruction.

**Cost.** An escape on a full core can cost hashes, unless the server calls `await_hash`. Job threads take SIGVTALRM.

**Test.** `MarkAllowanceWithJobs.*`, which take 4 s, and did not end in a minute without the fix. `tests/e2e/record/test_tick_and_hashes.py::test_reading_a_large_file_adds_at_most_2_ms` is expected to fail.
