# Many re-runs from the same holders

## The problem

`bench/workloads/same-holders.toml` re-runs 128 marks in one second from three recorders, while testers go on pressing F8.
Acknowledgements stayed under 100 ms, but a new mark's re-run took as long as the whole burst.

Each re-run fetches its 20 MB world, if only [to check it](restoring-on-demand.md). A recorder's one thread served about
470 MB/s, with a flat profile in which encryption, the largest part, was 14%. Every re-run got an equal share.

## Options

| Option | Why not |
|---|---|
| Tune the recorder | Nothing in the profile is worth more than a seventh |
| Do not fetch untouched chunks | `identical` would no longer mean that every byte of the mark is there |
| Let the check's fetches yield to the game's | A re-run ends only when its check has, so all would still end together |
| Always serve the newest mark first | A steady stream of new marks would make an old one time out |

## The choice

A fetch stands in line as if it had come later, by 100 ms for each doubling of its mark's age (881fd9f). That changes only the
order, and nothing is passed for longer than about 2.5 s. Alternate runs, at a load average of 38 to 52:

| | Before | After |
|---|--:|--:|
| F8-to-rerun, worst of 128, s | 2.85, 4.57 | 0.41, 0.35 |
| The burst's slowest re-run, s | 3.53, 5.21 | 3.21, 2.24 |

The game does a tenth of the reference room's work here, so add about 0.55 s for that room. The burst itself is still
bound by what three recorders can send, and the order does not help where the narrow part is a holder's network link.

## A restart on a new build

Nothing was changed for it. The load driver could not test 1,200 rooms: its own
timers ran 13 s late while it started them, which spoils every figure that it takes. So
`bench/restart/run` starts them from a lock, and takes each room's own timing of its press.

In three runs, the 120 presses were all answered within 7.5, 4.3 and 7.4 s of the restart. The slowest waited 1.1, 3.3 and
1.0 s itself, and the median one 0.01, 1.5 and 0.02 s. The rooms saturate the computer, so those mostly time its cores. What
would carry over to a fleet is that each of three gateways spent 1.0 to 1.6 s of processor time.
