# Prior art, and what tickrec takes from it

The survey behind this was made before any code was written, from each project's source or docs,
except where marked second-hand. The question was how a running game can be put back at a past
moment, hidden state included, in about a second.

## The two families

**Input logs.** Strategy games (Age of Empires, Factorio, 0 A.D., OpenRA, StarCraft II) and the League
of Legends server store commands and simulate again. The recording is tiny and complete, but seeking
means replaying from the start: 27 s on average for the reference room, and growing with its age.

**Keyframed replays.** Unreal and Counter-Strike 2 store what clients saw, with a keyframe every 30
or 60 s. Seeking is quick, but nothing hidden is in the file, so a server cannot restart from one.

tickrec needs both halves: a log for exactness, and checkpoints of the whole world for speed.

## Lessons, and where each went

| Seen in | What went wrong there | What tickrec does |
|---|---|---|
| 0 A.D., OpenTTD, OpenRA | A hash of chosen fields misses the rest; one desync took 20 game years to show | The hash covers every byte, at every step |
| 0 A.D., OpenTTD | Hand-written saves leave state out, which fails only after a restore | A checkpoint is the world's memory, not a save routine |
| OpenRA, Recoil | A bare hash mismatch leaves the bug unsolved | A schema names the field |
| Recoil | A crash loses the demo | Actions leave the process before their step runs, and the uplink outlives the room |
| DDNet | Dropping a repeated input made two games log the same | No action is left out, and records are chained |
| Unreal | A keyframe spread over frames mixes steps | A checkpoint counts only when its hash equals one step's |
| Age of Empires, Factorio (second-hand) | Replays break on a new build | The build is stored with the mark |
| League of Legends | Determinism took a year, and needs constant checking | `doctor`, and workers that re-run every new mark |
| GGPO | (A success) seven callbacks and a sync test | A small C interface, and save and load callbacks for engines that own their memory |
| RetroArch | About 10 ms to encode a 40 MB state | No encoding on the tick thread |
| rr | Recording a whole process costs 20 to 40% and one core | Only the game's library is re-run |

None of them has replicated marks, protection from eviction, or a first-difference report for a
patched build from the middle of a session. Those parts have no model to follow.

## A wrong first guess

The checkpoint looks like the danger to the tick, but the hash at every step costs more: 3 to 4.5 ms
for 40 MiB, thirty times a second, against one copy every few seconds.
