# A flood of presses under faults was refused as `share_full`
Kind: refusal. State: partly fixed.

**Found by** a model tester, with 120 presses a second on eight small, full recorders, while two were destroyed, three cut off and then all crashed.

| Two runs of each, with about 12,400 presses a run | 0.3.0 | 8066c02c |
|---|--:|--:|
| Saved | 10,652; 11,610 | 8,170; 9,343 |
| Refused as `share_full` | 37; 5 | 2,735; 1,377 |
| No answer in 10 s, cut-off rooms included | 479; 0 | 824; 858 |

**Cause.** A hold asks a recorder that has failed again after a second, and waits 3 s for it before it says "full". Since rule 39, each such try took a hedge from the process's budget of 40.
A room with a backlog makes 32 holds at once, and each met up to eight recorders that were down. So the budget was gone at once, the holds waited out their 3 s without asking, and then went by the full recorders' word.
In the simulation, 93 of 100 presses that waited together for one restart were refused.

We had guessed leases, and they do play a part: after a partition or a paused gateway, releases began again about 2 s later than in 0.3.0.

**Fix.** A retry is paid for only if the recorder had been busy or late. One that refused at once is not overloaded, and costs nothing to ask.
Some presses went unanswered because refusals are slow: each asks all eight recorders and then withdraws, so a flooder's 800 took 5 s. In a backlog, one such refusal now stands for half a second.
Holds are also far smaller, now that they name [ranges](../range-holds.md).

**Afterwards.** The case is ruled by the computer's load, which was 45 to 170 here, since its releases are processes that fall behind. Each cell is one run: refused as `share_full`, and as `flooding`.

| | 0.3.0 | Before | With ranges | And with free retries |
|---|--:|--:|--:|--:|
| Data in memory, at a load of about 50 | 15, 444; 0, 100 | 0, 586; 0, 571; 0, 674 | 0, 327 | |
| On a disk, at 70 to 170 | 2,184, 806; 1,881, 615; 1,900, 404 | 0, 2,011 | | 1,751, 575; 0, 1,256; 1,911, 366 |

So the gap that was first seen did not come again, and 0.3.0 refuses as many on a full computer. The fault in the retries is shown only by the simulation.
In the one of those runs that was traced, the shares were 95% full, since no release had got through for 12 s at a time.
Answered failed in all of the last column's runs, and 0.3.0 left as many presses unanswered. The shared refusal came after them, and has not been measured.

## The same flood in simulated time

The real one is ruled by the computer's load, so it was written again for the simulation. There it failed Answered with no overload at all: 239 of the 240 presses that came while every recorder was down took just over 10 s.

**Cause.** A press that reaches nobody waits until its room's streams flow again, for at most 10 s. A full recorder refuses the stream, so they never did, though the recorders had been back for 8 s.

**Fix.** It also asks again once enough recorders have refused a stream for want of room. That is no new poll: it wakes on the streams' own tries.

| 1,680 presses in 20 rooms, on eight disks of 1 MB | Not answered in 10 s, in three seeds |
|---|--:|
| Before | 80, 80, 53 |
| After | 0, 0, 0 |

The first version had the case's own 11,600 presses, and took two minutes, so the test has this smaller one.

## Still so

| When | What happens | Why it was left |
|---|---|---|
| Each server has a hundredth of a core | 787 of the 1,680 presses get no answer in 10 s | Not traced. A room could refuse by itself, but a press that waits may still be saved |
| Live rooms want more than the disks have, as 80 do here | Presses are refused while the shares are 64% full. The refusal now blames the disks, and not the share | The room for marks could be kept free, but a live room's newest base would then go, and the next press needs that |

The real case was run twice after the fix, on 32 cores at a load of 80 to 145. In one, the driver stopped at a `marks --json` that exited 0 and in whose output it found no list. That was not traced, and did not happen again.
In the other Budget held, and Answered failed for 515 of 11,716 presses. The first of them came in the burst of 2,000, as two recorders were destroyed.

When all recorders restart, a room takes the first three that answer, and gives each a base, though its own are back a moment later. That makes the second worse.
The refusal at 72% has [a page of its own](share-full-beside-new-disks.md).

**Tests.** `HoldMaker.NorToAnyOfManyPressesThatWaitTogether`, and `HoldMaker.ABusyRecorderIsAskedAgainOnlyAsTheBudgetAllows` for the other side. `Marks.AFloodersBacklogIsRefusedWithoutAskingForEachPress`.
`Flood.IsAnswered` and `TightDisks.AnswerAWaitingPressOnceTheyAreBackThoughTheyTakeNoStream`. The two `Flood.DISABLED_*` are expected to fail.
