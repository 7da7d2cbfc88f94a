# How long to wait for a shortcut

## The problem

In `playtest.toml` on one-core machines, heavy rooms' re-runs spent up to 5.6 s catching up. They had waited 2 ms for each step that the shortcut would save, or
sat out a lull of 0.5 s, and given up. The shortcut was whole a moment later, and their steps cost 5 ms.

## The roofline

One core receives, checks and restores a scattered room's 21 MB in 0.1 s, and plays its window in 1.15 times the game's own time or less. All else is the shortcut's
[way from the room](large-shortcuts.md). So the re-run can only avoid making a late shortcut worse.

## Options

| Option | Result | Kept |
|---|---|---|
| Wait as long as doing without would take. The hold gives the room's time for a step, and each object that arrives renews the wait | Below | Yes |
| Catch up meanwhile, and switch if the shortcut comes | Not built. It fetches a second world through the same core, from recorders that are busy receiving the first | No |
| Never give up | A room that dies just after its press would cost every re-run 10 s | No |
| Ask for eight times as many late objects in one request | In a simulated arrival of 1 s, 510 requests to each holder for 925, and the fetch ended 3 ms later | Yes |

A scattered room shared one core with a busy loop, and three recorders another. Each of its twelve presses was re-run by the old and the new command at once, on a core each.

| Seconds from the answer: median, worst | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Before | 3.04, 4.39 | 2.68, 4.24 | 2.80, 3.18 |
| After | 3.02, 3.35 | 2.71, 3.88 | 2.71, 3.24 |

The median was not expected to move. In four of the 36 presses only the old command gave up, and the new one was 0.5 to 1.7 s sooner. In three both gave up, and the new one
was 0.1 to 0.3 s later. In run 2's worst press both used the shortcut.
