# How debug goes backwards

gdb attached to a re-run could only go forwards, so each look at an earlier moment cost a new session.

`debug` is now a gdb server. A step always runs the same instructions, so a moment is named by its step and by how often each trap was hit on the way.
To go back, it starts a new process from the nearest snapshot and plays forwards. A search looks at 1, 4, 16 and more earlier steps in turn.
Snapshots are taken every 150 ms of play, and thinned once they fill 2 GiB.

Undoing one instruction could mean single-stepping a whole step. So it guesses where that instruction began, and walks from the last
time that a guess was hit. A guess that may be within an instruction goes in a debug register, where it does no harm. Without those registers the walk may be long.

`tickrec goto` to 40 random steps, timed within gdb after one play, on a 32-core machine. The target is 0.3 s.

| Game | Load average | Median | Worst |
|---|--:|--:|--:|
| Ashfall | 60 | 0.11 s | 0.18 s |
| Ashfall | 130 | 0.10 s | 0.23 s |
| Brawl | 150 | 0.15 s | 0.24 s |

## What failed

- gcc wrote no debug information for a `step()` that it inlined into the SDK's lambda, so its variables were unknown. The lambda became a function template.
  A patch that is built with it still grafts onto an older recording.
- Stopping in the game's own step made `break World::step` and `continue` skip the step that was asked for. The first `continue` now starts that step again if a breakpoint is there.
- `log` used an internal breakpoint, at which gdb hides an inlined function that begins there. Ashfall's `fade_shield` had no variables.
