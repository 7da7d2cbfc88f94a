# Start at once, and deal segments

## The problem

A command found the mark, waited up to 0.6 s for its split points, and planned once. On 100 machines F8-to-rerun took 12.8 s at p99, where the limit is about 0.8.
Of the slowest 35 presses, 21 played in one piece. A re-run's slowest piece took 6.8 times as long as its quickest at p99, yet only two pieces of 957 were started again:
a starved worker still answered pings. One piece that gave up threw all the others away.

## The simulation

`tickrec-simulate-plays` runs the real callers and the workers' real queues. Only the play is a stand-in, which shares what its machine has to spare.

| Taken from the runs on separate machines | Guessed |
|---|---|
| One machine in twenty is idle, and the others have about 0.4 of a core. Speeds differ by up to two times | 2% of the machines have a twentieth of a core, and say otherwise. 1% freeze |
| A packet costs 130 µs. G is 0.76 s, and three presses in ten also get a patched re-run | Opening takes 70 ms of a core and 30 of waiting. A handshake takes 1 ms |
| Points come after 0.1 to 0.4 s | A tenth come after 0.5 to 1.5 s, and a twentieth never |

It has no holders, and its clock starts once the mark is found. So it chooses between designs, and says little about the fleet's own figure.
The old scheduler was linked to the same workers, with its wait and its plan copied from the command. Each row has three seeds, and is from before the last two changes below.

| Seconds: before; now | Median | 90% | 99% | First contacts for a command |
|---|--:|--:|--:|--:|
| Ten presses a second, 1,000 machines | 0.72; 0.69 | 1.24; 0.97 | 1.92; 1.25 | 12; 6 |
| The same, with a fifth of the machines starved | 0.81; 0.76 | 5.3; 1.10 | 21; 1.66 | 12; 7 |
| The same, where every worker claims a whole core | 1.30; 1.19 | 2.45; 1.65 | 3.9; 2.28 | 12; 5 |
| The same, where no points come | 1.36; 0.98 | 1.62; 1.24 | 1.67; 1.67 | 12; 5 |
| 500 presses in a second | 1.92; 1.46 | 3.27; 2.11 | 20; 2.72 | 12; 12 |
| The same, with no starved or frozen machine | 1.89; 1.47 | 2.95; 1.99 | 4.1; 2.61 | 12; 12 |
| Heavy rooms on 100 machines, G 4.7 s | 5.1; 3.5 | 6.7; 4.4 | 33; 13 | 12; 14 |
| 150 presses in a second on 100 machines, G 2.3 s | 9.7; 8.3 | 14.1; 12.7 | 81; 15 | 12; 23 |

All plays together take 1.09 times the least processor time in the first row, against 1.13 before, and 1.14 in the burst, against 1.11.
The dearest case is the third, with 1.38.

The burst is close to what the fleet can do. Its plays need about 1.3 s of every spare core, and a segment beside rooms takes 0.65 s.
In its first second a caller finds no free core, so the last to end are those that played in one piece at 0.3 to 0.5 of a core.
The heavy rooms' tail is the marks that have no points.

## Where it is coordinated

| Option | Why, or why not |
|---|---|
| A worker coordinates, so that a slow caller does not matter | Not built. Workers run below everything else, so that one may be slower still. The caller would have to watch it, and would lose the finished segments with it |
| **The caller, but no play needs it (kept)** | The first play is meant for the whole window, and is cut only for another that has its world. A slow caller costs the split, and never more |
| A play waits at its end, to be extended | Not built. It holds a world in memory, and needs one more call to let go |

## What each change gained

These are p99 in seconds, or first contacts for each command, each against the state just before.

| Change | Traffic | Before | After |
|---|---|--:|--:|
| Workers report the time for which a play waited for a core. A hedge that starves may then be hedged too, and one that waits for holders may not | A fifth starved: presses; patched | 6.8; 36 | 1.4; 5.2 |
| Once most of the quickest workers are taken, look at the others. Believe a measured share over a worker's word. Slow the looks less after one that found a core | The burst | 2.97 | 2.72 |
| Five first probes in place of six, three in a look in place of four, and 150 ms between looks in place of 50 | The burst: contacts; p99 | 21.7; 2.79 | 13.7; 2.97 |
| Look for cores while the points are still on their way | Ten a second, on 100 machines | 1.36 | 1.27 |
| First probe four of the quickest and two others, by their cores alone. Count a busy worker's time double for a play that can be split | The burst: 90%; 99% | 2.03; 2.60 | 1.97; 2.66 |

The last is within the simulation's noise. It is kept for what the run below showed.

## On 100 machines

One run of `fleet.toml`, before the last two changes and with others' work in it: F8-to-rerun took 0.92 s at the median and 4.2 s at p99, against 1.8 and 12.8. A re-run's plays took 0.91 s of processor time at the median, for a G of 0.65.

- An ordinary press waited 107 ms for its points. They take 35 ms to pack and hold on a free core, and the room's is not.
- The seven idle machines played a fifth of the time, since a command probed only three of them.
- In the burst, first plays queued at the idle machines, whose cores the commands and their packets shared too.
- The worst press waited 5 s in every play for its checkpoint, after two of its holders were destroyed. No worker can mend that.

## What gained nothing

| Tried | Result |
|---|---|
| Young jobs split less while most workers are busy, to leave cores to older ones | The burst's median rose from 1.46 to 1.65 s, and its p99 stayed 2.74 |
| No splitting at all while most are busy | 1.80 and 2.98 s |
| Eight segments in place of four | 1.45 and 2.68 s, for twice the points |
| Distrusting all workers' loads once two plays have had less than was promised | Where all overstate, p99 rose from 2.28 to 2.58 s |
| Probing all again after a refusal | No change. It stays, since it saves a caller that knows many workers a refusal from each |

We expected the burst's tail to be the marks without points, or the patched re-runs' load. With prompt points for all it falls only by a tenth, and without patches not at all.

Our first measure of speed was steps in a second. On paper that hedges every game that is slower than its room said, and every hang. So it is the share of a core, and the time for a step is learnt from all the job's plays.

## Proofs beside people

A proof's shares had a person's urgency, and each held its slot until a worker's whole part was played. They are now batches, of about two seconds each.

Four workers had two cores each, on a shared computer at a load of 50 to 100, so these single runs are rough. Beside one proof of Ashfall, 67 re-runs of a person took 0.57 s at the median and 1.2 at worst, against 0.49 alone.
With 0.3.0 the worst was 3.1 s, against 0.32 alone. The proof's 185 shares took 1.2 s of processor time on average, and the longest, a single play, took 9. Three proofs at once did not end within the time allowed, in either release.

## Not done

- A proof's single plays, and a patched re-run, are still one segment each. Only a person's play is hedged for being slow.
- The command's own cores do not take part. `later_segments` still splits a local re-run by itself, since a check needs its steps in order.
- A window of over 600 steps with no split points is first looked up for other checkpoints, and its play waits for that.
