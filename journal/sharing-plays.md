# Playing each step once

## The problem

[A differing patch played its window twice, and a proof took 81 to 99 s](timing-the-graft-and-the-ledger.md) on 12 cores, for targets of 2.2 G + 0.5 s and 20 s.

A verdict's floor is one play of the window. Ashfall's proof played about 580,000 steps, of which the game's own code took 62% of the time. At 0.6 ms a step, 12 cores play 400,000 in 20 s.
So no tuning could reach the target: it needed fewer steps.

## The window

These are single runs on a shared machine, whose speed varied by a third. Seconds for 900 steps on one core, with a difference in the last but one.

| | Harmless, before and after | Differs, before and after |
|---|--:|--:|
| The reference room | 2.0, 2.1 | 3.8, 2.5 |
| Ashfall | 1.0, 0.8 | 1.3, 1.1 |
| Brawl, whose later runs met a busier machine | 3.4, 4.6 | 5.9, 5.2 |

| How the original gets to the step | Outcome |
|---|---|
| Play it beside the patch | Not built: it doubles a harmless patch's work, and gains nothing on one core |
| Fork the patch's process now and then | Not built: the sandbox allows no fork, and the copy would have the wrong code |
| Have the patch send every world | With a check it must anyway, so that is used there. Finding and taking Brawl's lines costs about half as much as its step |
| **Have it send every 64th, and copy the last one just before the departing step is applied** | Chosen |

Step 0 is now compared while the window plays. That took 130 ms from the reference room's wait before the first step, and gains nothing on one core.

A Lua patch still plays both builds, since its bytes differ from the start. Comparing Brawl's worlds took more than either play, a third of it to list every Lua object and to sort the changes in each step.
Both are now avoided. That gain was not timed by itself.

## The proof

Ashfall's fix at 15 minutes. Steps are computed from the plays' lengths.

| Change | Steps saved |
|---|--:|
| Once luck is excluded, play no more new rooms if the bug has shown in none | 173,000 |
| Stop playing the original in new rooms after four, on the same condition | 32,000 |
| Start the later plays 5 s before the patch first differs, from a world that they share | 98,000 |

Together, with a pool in place of rounds of 12, they took the processor time from 560 s to 232 s on a busy machine. Sharing each build's types among the lanes, and listing a step's actions only for a check that reads them,
raised the game's share from 62% to 70%.

The price is less variety in the search for a bug that is only made rarer. The first 48 plays and the long ones are as they were. Sets 1 and 6 of `bench/verdicts` still prove 26 of 29 real fixes,
and none of 25 near misses or 548 unrelated pairs. Sets 2 to 5 were not run again.

Workers cannot reach 6 s. The play from step 0 has 27,000 steps, and each long play 19,200, which is 16 and 12 s of the game's own time. The first could be split at checkpoints until it departs.
A long play cannot be split at all, and a shorter one would pass more patches that only put a bug off. So about 20 workers gain all that there is, and the command takes no more. This was not timed.

## After all of it

Three runs of d60adac6 on a 32-core AMD EPYC virtual machine. **Its cores waited 159 to 230 s for their host in each run, a tenth of their time,** so Brawl's plain re-run varied from 4.3 to 6.9 s.
The earlier commit was not run beside it. Seconds: each run's median of four new builds, and its worst in brackets. All 120 verdicts were right. The other marks were not recorded in the time allowed.

| | No patch | Harmless | Differs, with the fields |
|---|--:|--:|--:|
| Reference, 1 minute | 2.15; 2.19; 2.05 | 2.45 (2.47); 2.27 (2.49); 2.35 (2.44) | 2.54 (2.66); 2.38 (2.69); 2.49 (2.60) |
| 15 minutes | 2.19; 2.26; 2.06 | 2.46 (2.52); 2.31 (2.60); 2.32 (2.37) | 2.70 (2.71); 2.47 (2.71); 2.59 (2.82) |
| Ashfall, 1 minute | 1.23; 1.25; 0.76 | 1.27 (1.28); 1.34 (1.35); 1.15 (1.27) | 1.50 (1.56); 1.32 (1.65); 1.33 (1.40) |
| 15 minutes | 1.37; 1.42; 0.89 | 1.48 (1.52); 1.25 (1.49); 1.28 (1.34) | 1.67 (1.70); 1.40 (1.77); 1.37 (1.43) |
| Brawl, 1 minute | 6.85; 6.33; 4.26 | 4.30 (5.22); 4.14 (6.90); 5.47 (6.57) | 4.71 (6.21); 5.68 (10.19); 5.47 (7.23) |

The proof took 33.9, 29.3 and 29.7 s. In 50 s of `reference.toml`, the worst of 25 patched re-runs took 2.04, 1.20 and 1.12 s, and their median 1.01, 0.99 and 0.95.

## What is left

The play from step 0 runs the code with write marks, though nothing watches it until the window. A quarter of each other play goes on finding changed lines and running the check in another process.

## What went wrong

Moving the plays to new files lost the step that varies a server's decoded inputs, and a lucky fix was proved until its test showed that. Servers get no short plays.

With `return {.ending = play()}`, a play that threw corrupted the heap. GCC 12 seems to destroy the other member twice. Plays began to throw only once the pool could end them.
