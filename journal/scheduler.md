# One scheduler for all plays

## The problem

A gateway sent every request for a mark to the worker that the mark's hash chose. A worker had one line for people and batches. A command could not use workers
at all, so the load driver chose each re-run's machine itself, which no user can do.

Four workers with two slots each showed all three. These are the web page's reports of 10 s windows of the reference room, as median and worst in seconds.
Each column is one run, on a shared machine of its own day, so only large differences count. Each row depends on one change alone.

| | ff0cc037 | Now | The change |
|---|--:|--:|---|
| A person alone | 0.88, 0.88 | 1.04, 1.38 | |
| Behind eight batches | 7.8, 8.1 | 0.84, 0.85 | People wait only for people |
| 120 different marks | 7.7, 15.3 | 5.9, 10.7 | Placement by expected finish |
| One mark 40 times | 9.4, 17.4 | 0.48, 0.54 | Equal requests are merged |

## Where it runs

| Option | For | Against |
|---|---|---|
| A queue in the gateways | It knows every load | Re-runs must not need a gateway. A model of the burst gained only 5 to 8% from knowing all |
| **In the caller, with a few probes (kept)** | Nothing to lose or elect. The probes overlap with the mark's look-up | Callers in a burst all see the same idle worker |

Only the second was built. Two things answer the burst. A caller counts the jobs that it has sent since its probe, which is enough for a gateway.
And a query says how long the next best worker would take, so a worker that has filled up meanwhile sends it back.

## Finding workers

If each worker told every recorder in its settings, each of those would keep 1,000 connections. If it told three, a recorder would know five of a fleet's 50 idle workers.
So workers also pass on what they hear. In a simulation of 1,000 workers and 32 such recorders, each names at least 12 idle ones, and takes under 35 calls a second.

A worker used to refuse all work when it heard no gateway, since only those told it of revoked tokens. Recorders now tell it too.

## Spare time

One core had a worker that was kept busy with two plays, and one room that stepped for 1.6 ms. The figure is the tick thread's wait for the core, from the kernel, over 450 steps.

| Niceness of the worker's session | Idle worker | 0 | 5, as before | 10 | 19 |
|---|--:|--:|--:|--:|--:|
| Mean wait of a step, ms | 0.00 | 1.12 | 0.49 | 0.17 | 0.03 |

The worker finished 24 re-runs at every niceness, and no step was late. Our first try used four rooms, whose waits for each other hid the differences.

We had reasoned that 10 and 19 would be alike, and were wrong. But by its weight, a session at 19 gets a seventieth of a core that one busy program wants, as on a desk that compiles. So it is 19, and 10 while
under a fifth of the machine is spare. A worker that does not lead its session, or is in a container that ignores sessions, stays at 10.

## Split windows

Four workers had one idle core each, with the recorders on loopback. These are cold re-runs of 30 s windows, one run each. Cells are seconds, and then the pieces' processor seconds.

| Room | In one piece | Split, at the acknowledgement | Split, once verified |
|---|--:|--:|--:|
| The reference room | 1.47, 1.44 | 0.51, 1.60 | 0.49, 1.57 |
| One that drifts | 1.43, 1.41 | 0.79, 1.89 | 0.54, 1.94 |
| One that loads its map for 10 s | 1.36, 1.33 | 0.46, 1.54 | 0.43, 1.48 |
| Scattered writes | 3.31, 3.28 | 1.80, 3.96 | 1.52, 3.49 |
| A sweep over 100 MB | 2.37, 2.34 | 1.98, 2.67 | 2.02, 2.63 |

A new mark's later pieces waited about 0.5 s for the scattered room's points, which the plan does not foresee. The sweep changes too much to be given points, so it is cut only where it happens to have a checkpoint.

Our first plan put two pieces on one core and called that quicker: it counted the first piece against the second, but not the second against the first.

## What 100 real machines showed

The first run of `playtest-30s.toml` was far worse than ff0cc037's. Loopback had hidden what a world costs to send.

| F8-to-rerun of ordinary presses: median and p99, s | ff0cc037 | The first scheduler |
|---|--:|--:|
| Light rooms | 2.5, 4.9 | 1.9, 23 |
| Scattered writes | 6.5, 11.7 | 29, 88 |

Up to eight pieces each fetched a whole world from the same three recorders. Those fell behind, so the room's points came late. Each piece then caught up from an earlier checkpoint,
and the pieces of one re-run took up to 121 s of processor time, for a window of 4 s. That load made the next points later still.

Now a later piece never catches up, and the extra pieces may cost only an eighth of the play to open. If one piece gives up, the window is played whole at once.

Late steps rose from 9,000 to 30,900. Three quarters of the rise was on the 40 recorders' machines, so we blame the bytes more than the workers' priority, but have not shown it.
Workers also took the gateways' idle cores, so those machines now have none.

## A process for each piece

The page's views run on the worker's threads, since they keep what they have played. A command's play is a process. It takes 3 to 10 ms to start, and can then be killed at once,
leaves no memory behind on a room's machine, and has an exact processor time.

The command sends its look-up along, so that a piece repeats none of it. That lets a caller name the recorders, so the piece shows them the caller's token, and never the worker's.

## The driver

On separate machines, `new_mark_holder` did not destroy a mark's holders. Their owner had to be told beforehand which machines to destroy, so two were drawn at random.
Earlier fleet runs therefore lost two machines, but seldom two copies of one mark. The drivers now destroy the real holders themselves.
