# A server's threads as fibres

A threaded server could not be recorded. A trial shim showed that Minetest re-runs exactly if its six threads are fibres on virtual time. But its steps took up to 727 ms,
12 to 64% of them went unhashed, and a patch to OpenArena needed ten `--ignore`s. [The design](../docs/internals/threads.md) answers each.
Figures are from a shared 32-core machine at a load of 40 to 90.

Real threads in a recorded order were not built. Minetest hands a lock from one thread to another about 700 times a step, its atomics and allocations would need an order too, and any patch voids that order.

## Where the stacks lie

| Option | Why not, or why |
|---|---|
| In the world, as the shim had them | Dead bytes are hashed and stored, so any patch changes the hash. Stores through `%rsp` have no write marks. An overflow spoils a neighbour. Each thread adds its whole stack to every scan |
| **Outside it, with the used part copied in** | None of those. Readers of a world must translate stack addresses, which is one function |

The unused part must be wiped, or a restored process would find other leftovers than the live one. Wiping 64 kB of each made a step of 200 sleeping threads take 1.63 ms.
Starting at 8 kB, and doubling that for a thread that goes deeper, gave 1.15 ms.

## Interrupting long work

| Option | Minetest's steps, in ms: p50, p99, longest | Unhashed |
|---|--:|--:|
| None (the shim) | 3.9, 146, 727 | 12% |
| After a count of locks and allocations (the shim) | 4.9, 134, 314 | 18% |
| After a count of basic blocks (the shim) | 19, 58, 222 | 64% |
| **At counted function entries, chosen by the clock and logged** | 2.8, 28, 38 | 0 |

Each is of 16 clients, with their joins. A fixed count cannot be right, since one call takes 2 ns and another 2 ms. So the count only names a place, and the live room's clock picks it.
Counting adds 2.1 ns to a call. A lock and unlock take 15 ns, as glibc's do. A hand-over by semaphore takes 0.15 µs, against 2.4 µs between real threads on one core.

A timer's signal would need no counting. But a re-run could find that instruction again only with performance counters, which virtual machines often lack.

Three first versions of the policy failed:

- It timed each run alone. A thread that worked for about a millisecond and slept for 0.1 ms by turns was never stopped, since work takes no virtual time.
- Ending the foreground at 60% of the step bounded that, but the main loop then got 45 frames in 70 steps. Adding a thread's runs up moves the right thread to the background.
- Four busy threads each got half a step, which made one of 72 ms. Late ones now get 5%.

Clang takes `-mfentry` without `-pg` and emits nothing. No test noticed, as long work still gave the right answer. The test of endless work now runs with both compilers.

## Spin loops

`while (!ready) {}` calls nothing, so counting never sees it. A signal could find it, by single steps, but would have to work alike under the sandbox and gdb.
Macros for the atomic built-ins would slow every load, and miss `volatile`. So the link finds such loops in the machine code. It flags six in Minetest's 5 MB, all in SQLite and zstd. A false one costs only a yield.

## Outside jobs

Logging a job's result would make re-runs quicker. But a patch to the job would then be `identical`. So only the step of its arrival is logged.

## Dead words in live frames

A parked frame has words that its function never wrote. Zeroing each frame on entry would end that, but needs a rewritten assembler pass, and would miss ready-made libraries.
Ignoring whatever has no name would call `total = bonus() + wait()` equivalent for any `bonus`. So liveness is read from the code.

What went wrong on the way:

- libdw followed a grafted build's stale index of frames, and unwound nothing. A stack that only one side can unwind is now unexplained.
- A variable in a saved register was looked for in the callee's frame, and so skipped. That gave a false `equivalent`.
- So did a patch that changed only a pipe's bytes, or the semaphore that a thread waited for, since the runtime's globals and frames were passed over.
- The room for a later call's result is read by the function and written by the callee, so it seemed live. That made a harmless stretch of Minetest `inconclusive`.
  Switch tables were the first guess, and were not the cause.
- A temporary that only a later call reads, as in `fill(wait(), order())`, seemed dead. To count every such object would blame the unused ends of short strings. So it counts only if the thread never goes on.
  Such an object was taken to reach as far as the next, so padding counted too. A harmless patch was `inconclusive` for 11 of 42 choices of the last step.
  A variable now ends where its type does, and so does the scheduler's own argument. After that it was `equivalent` in 240 of 240. Padding past any other temporary still counts.

## Proofs and files

In one of two marks, the fix to Minetest changed one of its periodic saves, and the window's play has no simulated disk. So a server's proof now goes on if that happens after the recorded failure,
and relies on the other play that has the recorded inputs.

With SQLite, the patch's play ends at its first lock after it has written other bytes: 27 steps after the first difference, in one trial. A recording has only the pages that the room read,
so no play can be given the rest. A cure needs the database's file in the mark. The benchmark's proof therefore uses Minetest's in-memory back ends.

At first a proof went on however long its window was. A fix that limits how far Minetest's players look down was then called proved, from step 0, in 15 minutes.
But the other plays end 30 s after the first failure, so most of that session was never played. A proof now goes on only if they cover the window.
On its window alone that fix is `inconclusive`: the original fails at once in all 96 plays, so at only 4 different steps. The benchmark now has a fix to a newcomer's health.

## Both games in full

`bench/servers/run` passed for each, with 16 real clients for ten minutes, on ten cores of a virtual machine at a load of 100 to 230. No step was unhashed, and no `--ignore` was given.

| | OpenArena | Minetest, with no SQLite |
|---|--:|--:|
| Share of a core, without the uplink: plain; recorded | 10.5%; 10.0% | 18.0%; 22.3% |
| Processor ms in 33 ms, p50 and p99: plain; recorded | 4.0, 8.8; 3.3, 7.4 | 5.4, 18.4; 5.1, 29.3 |
| Added to a step, ms: p50; p99.9; worst | 0.53; 1.7; 2.5 | 0.70; 2.2; 3.6 |
| Steps; those with over 2 ms added; late | 18,351; 11; 51 | 18,675; 78; 1,566 |
| Stored in three copies, MB | 134 | 570 |
| Re-run; the fix's verdict; its proof, s | 1.8; 8.8; 150 | 6.2; 283; 348 |

Minetest's verdict is slow. The two worlds' bytes differed for 460 steps before a value did, and a profile of the same play was nearly all in comparing them by value. It took 6.5 GB.

A run of 30 s had 7 steps over 2 ms, so most of OpenArena's belong to its start, the joins and the change of map.

That run also found a wrong verdict. A module's first data, which a second `dlopen` needs, was kept as a string in the heap. It holds addresses, so a patch that moved any and played from step 0 was called `differs`
at the first `dlopen`, in a field of tickrec's own. The link now sets space aside for that copy, which is not compared. The globals themselves are, by their types.
