# A write that capture misses gives a wrong live hash, and goes unnoticed if it is soon overwritten
Kind: re-run. State: open.

**Found by** reading the code. It has never been seen in a game that keeps to the rules.

**How it showed.** Only in a test that writes the world from outside the game. A model tester compared 21,731 steps of four builds with and without write marks, and no hash differed.

**Cause.** A step checks eight pages, and a whole world is checked only every 10 s or more. Only a read of the byte, or the processor's own tracking, can see a write that has no mark.

**Fix.** One untrue answer was mended. When the room did find such a write, it took it into the next hash and logged a warning. Marks across that step were then sure to diverge, until
the next base, and were still `saved`. That step is now a gap, so those marks are shortened and re-run from a new base.

No way to find every such write keeps the 2 ms. Times are from a busy 32-core AMD EPYC virtual machine.

| Way | Adds to a step | Misses |
|---|---|---|
| Hash all of 40 MiB after each step | 2.4 ms at best | A write that is undone between two hashes |
| Page faults in place of marks, which is `TICKREC_WRITE_MARKS=off` | [Over 2 ms in heavy rooms](../write-marks.md) | Who wrote. The hash is true, but there is no warning, and the mark still diverges |
| Protect the world between steps by asynchronous userfaultfd, which kills no writer | See below | Another thread's write during a step, which cannot be told from the game's |
| Memory protection keys, which differ by thread | Not timed: this processor has none | It makes a server's system call fail if that writes the world |

The third was built as a probe: protect after a step, sleep for 31 ms, then list the written pages and lift the protection. Each row is 450 steps.

| World | Median, µs | Worst |
|---|--:|--:|
| 40 MiB of huge pages | 38 | 75 |
| The same, while another thread of the server maps and frees memory | 70 | 3,722 |
| 400 MiB of huge pages | 154 | 297 |
| 40 MiB of small pages, as a world has where it has grown | 1,979 | 2,780 |

So rooms that keep the rules would lose the 2 ms, and the tick thread would wait for the lock of the address space (rule 5), to catch some of the rooms that do not.

Nor is the missed write what loses the mark. If the game never reads the byte, the hash that lacks it is the very one that a re-run gets. If it does, no log has what it read,
however well the write was seen. F8 says "not yet verified", and a re-run then says `diverged`, with or without a patch. A second reader, also a model, agreed.

**Cost.** None.

**Test.** `tests/e2e/record/test_outside_writes.py` for the answers. `Capture.DISABLED_AShortLivedWriteThatHasNoMarkIsHashedOrNoticed`, which `tests/e2e/cluster/test_open_bugs.py` expects to fail.
