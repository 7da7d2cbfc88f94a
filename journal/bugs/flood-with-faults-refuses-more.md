# A flood of presses under faults was refused as `share_full`
Kind: refusal.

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

**Still so.** When all recorders restart, a room takes the first three that answer, and gives each a base, though its own are back a moment later. On small disks that fills the shares. It has no expected failure yet: that needs a flood in the simulation, since the real one is ruled by the computer's load.
The refusal at 72% that 0.3.0 once gave has not been seen again, and was never traced. Two empty replacements among eight recorders make 75%, and a mark needs room on three.

**Tests.** `HoldMaker.NorToAnyOfManyPressesThatWaitTogether`, and `HoldMaker.ABusyRecorderIsAskedAgainOnlyAsTheBudgetAllows` for the other side. `Marks.AFloodersBacklogIsRefusedWithoutAskingForEachPress`.
