# What a press costs, and where its plays wait

## The problem

On [100 machines](fleet-on-100-machines.md), F8-to-rerun took 0.74 s at the median and 2.96 s at 99%. Of the slowest 35 presses, 27 were in the burst. A re-run took 0.89 s of processor time, for a G of 0.63.

## Where the processor time goes

This is `perf` on one computer under other load: five re-runs of the reference room in three pieces, over TLS. Its cores are about 1.4 times slower than the fleet's, and it has no tunnel.

| Part | ms for a re-run | The least | What stands in the way |
|---|--:|--:|---|
| The game's steps | 900 | 900 | |
| Catching up from the shortcut | 40 to 160 | 0 | The room keeps a world for only some steps |
| Making step 0, to check the whole world | 60 | 20 | A memory file of 40 MB takes 34 ms to get and free |
| Eight processes | 35 | 10 | Spread over page faults, relocation and `cpuid` |
| Fetching: TLS, SHA-256, zstd and copies | 45 | 20 | Every piece needs the same 2 MB |
| The holders | 40 | 10 | |
| The workers themselves | 14 | 5 | |
| The command | 28 | 10 | Two fifths is TLS, for ten first contacts |
| Packing the split points, in the room | 25 to 48 | 5 | |

On the fleet, the tunnel adds about 8 ms for each MB at each end. The room sends 8 MB and the pieces fetch 7, so that is about 240 ms more. No part but the game has a tenth of the whole,
so we looked for the larger gain in how the plays wait.

| Tried or weighed | Result |
|---|---|
| Anonymous memory for step 0, with small or huge pages | In a probe, 19 and 9 ms against 34. But huge pages took 64 ms the first time, and the game could not play in that world |
| A program that is not position-independent | About 1 ms for each process, at the price of fixed addresses in every server. Not built |
| A player that is forked from its play | 4 ms each, but it would have the caller's token in its memory. Not built |
| Not checking what the game leaves untouched | 60 ms. Not built: workers would then pass a mark that the command refuses |
| A higher priority for plays | Not built. Beside four rooms a play got 0.43 to 0.49 of a core that was 48% idle, so it already has all that is spare. More would come out of steps |

## Offers that wait

A second play used to need a core that was free when its caller looked. In a burst none is, and the looks grew rarer just as cores came free. First plays meanwhile shared the idle machines, and all ended late.

These are seconds in `tickrec-simulate-plays`, for 500 presses in a second on 1,000 machines, with three seeds. The `whole-` rows also charge a press's other costs to the machines. A 99% wavers by 0.1 s.

| Median; 90%; 99% | With late points, starved and frozen workers | With none |
|---|--:|--:|
| Before | 1.31; 1.82; 2.33 | 1.28; 1.67; 2.18 |
| Offers wait in line, by itself | 1.29; 1.68; 2.33 | 1.26; 1.54; 1.86 |
| Each play waits for a core of its own, by itself | 1.28; 1.77; 2.24 | 1.25; 1.65; 2.11 |
| **Both** | 1.24; 1.62; 2.11 | 1.23; 1.53; 1.84 |
| Both, with offers in the order of age alone | 1.26; 1.63; 2.19 | 1.23; 1.52; 1.78 |

The spike of 150 presses on 100 machines fell from 15.1 s to 12.7 at 99%. At first it dealt 18 plays for each press, since an offer was withdrawn as soon as its worker named a longer wait. Leaving it there made that 4.

These gained nothing: expecting 0.3 or all of a worker's named wait in place of 0.7, lines of two to five, doubting busy workers more or less, a higher price of processor time, eight first probes, and a first play that no worker may decline.
The burst needs about 1.3 s of every spare core, and a piece beside rooms takes 0.6 s, so little is left for any order of dealing.

A model tester then found three new waits on a single core. A short play waited 27 s behind one that was itself waiting for a long one. It waited as long behind a frozen play, and 14 s behind those of commands that had been interrupted.
So only a play that may run and is using its core now holds up another, and a silent caller's plays stand aside after 2 s. They are not dropped that soon, since a caller on a full machine can be silent for as long.

## What real machines showed that the simulation did not

A command now lists the plays that gave no piece, and a worker logs a slow opening with each holder's replies.

| Seen | Cause | Change |
|---|---|---|
| Later plays asked two or three holders for their point | The holders were sorted for the request's digest, and the worker took the first for the one with the points | That one stays in front |
| 119 of 377 re-runs had a piece started again | Partly, the first play made step 0 in the midst of its steps, and seemed slow | On one core it plays in the world that it makes. That saves a round trip and 1 MB, but no processor time: within 5 ms for the reference room, one that drifts and one that loads slowly |
| A heavy re-run had up to 16 plays | Each hedge waited for the same holders, was withdrawn, and looked good again | A new play is expected to wait as the others did |
| Plays were withdrawn, and dealt again 130 ms later | The plan gave a segment to whoever was quicker by any margin | Only by a third |
| First plays waited up to 1.3 s at idle machines | The burst's commands had filled those, and their average took seconds to show it | A probe gets the last third of a second, and a waiting play reports at once |
| With `--full-hash`, two plays fetched the whole world | | Only the first does |
| One re-run in 377 played beside its data | A holder that had yet to answer had named no machine | Its host stands for that |

The third and fourth change nothing in the simulation, whose estimates are steady. Probing up to eight workers at once, while most are free, takes a window of 16 segments from 2.58 s to 2.27 at 99%.

## On separate machines

Single runs of `fleet.toml`, with others' work in them. The hosts differ from run to run, so only large differences count.

| F8-to-rerun, s | Machines | Taken by the hosts | Median | Ordinary, 99% | The burst: median; 99% |
|---|--:|--:|--:|--:|--:|
| 9d6f7689, before | 100 | 1% | 0.74 | 1.54 | 1.86; 3.8 |
| f33cefe4: offers wait, and the first play is steady | 100 | 6% | 0.97 | 1.96 | 1.97; 3.1 |
| 47a5b94c: all of the above | 500 | 4% | 0.79 | 1.85 | 1.98; 4.9 |

The last showed four more faults, and the first was of our own making.

| Seen | Cause | Change |
|---|---|---|
| In the burst, plays waited 2 to 3 s in lines while most machines were free | A caller turns from the quickest workers once most are taken. With fresher loads, a taken one no longer seemed to be among them, so it never turned | They are told by the list. In the simulation, which now has such loads, 2.68 s at 99% becomes 2.36 |
| A few machines with rooms played four times their share | Every caller probed the best of the others | It draws them. 2.47 by itself, and 2.22 with the last |
| One press took 23 s | The points' holder was cut off, and so was a later play. Each point was then tried in turn, for 3 to 9 s | One lost point rules out the rest, and none is awaited for longer than the job takes |
| A first play waited 15 to 90 ms before its fetch began, and then often opened up to eight connections to each holder | It read the last step's record by itself, from one holder. That single first packet was slow enough to make the cluster seem far away | The record is read only if the step may have hung. A round trip is the least that the kernel has seen |

Later plays also start now while their points are still arriving.

## The hard cases

`limits.toml` on 100 machines, once. Its hosts took 7% of each core. It had the room's new way of sending split points, and lacked the changes of the last table.

| Quiet, s | The must, at 99% | 9000da9f: median; worst |
|---|--:|--:|
| Heavy rooms | 5.0 | 5.3; 18.4 |
| Rooms that drift | 2.9 | 2.3; 4.4 |
| Reference rooms | 2.9 | 1.4; 3.0 |

The spike's last re-run ended after 30 s. Two faults of the dealer showed, and were mended after that run.

- A heavy room's later plays all wait a second or more for its points. Each was raced by another that then waited as long, with up to five fetches of a world for one segment. The usual wait now counts plays that are still opening.
- An offer was withdrawn as soon as its worker named a wait, and dealt to that worker again, every 4 ms. That worker is now left out for half a second.

**What stands in the way.** A heavy piece takes 0.3 to 0.5 s of processor time to open, and beside rooms it has a third of a core, so its world alone costs it over a second. A mark without points plays for G on the best core that is free.
Drifting rooms' points came after 0.8 s at the median, from a room whose core is full.

## On one computer

These ran on a 32-core AMD EPYC virtual machine that did nothing else. `reference.toml` was cut to 50 s, with empty disks, so its 99% is the worst of 74 presses. The two builds ran in turn.

| F8-to-rerun, ms, in three runs | The must | 0.3.0 | 02a75e36 |
|---|--:|--:|--:|
| Ordinary presses, 99% | 500 | 855; 1,070; 819 | 418; **532**; 442 |
| Their median | | 406; 409; 401 | 396; 399; 391 |
| In the first 10 s, 99% | 1,500 | 2,940; 1,780; 1,870 | **1,610; 1,690**; 1,420 |

The changes were not timed one by one. We put the first row down to `--full-hash`, which one press in ten has, and which used to play in one piece.

Four workers with two cores each then ran three proofs at once, for four minutes. A person's 120 re-runs beside them took 0.21 s at the median and 0.24 at worst, against 0.18 alone. That was one run.
