# Checkpoints in a room with no idle time

## The problem

`WorldCheckTest.ChecksThatStepsInterruptRaiseNoFalseAlarm` never ended on a 32-core Xeon virtual machine. It played steps with at most
0.2 ms between them until it had 20 checkpoints. On an EPYC machine it took 2.4 to 3.1 s, so the hang itself was not reproduced there.

The thread that copies pages for a checkpoint works only between steps. If a step is running, it sleeps for 2 ms and looks again. It finishes
only if it wakes in a gap, and has time there to copy all that has changed since it last did. With short gaps that is luck.

A real room starves in the same way, and just when testers press F8: when the server lags. A room played 1,500 steps of about 3 ms with
nothing between them, and F8 was pressed at the end. The table has the step from which that mark re-ran, in two runs on a busy machine.

| Pages written a step | ff0cc037 | With the tick thread's help |
|--:|--:|--:|
| 4 | 0, 0 | 1,354, 1,465 |
| 40 | 0, 0 | 1,412, 1,214 |
| 200 | 1,430, 0 | 1,450, 1,369 |
| 500 | 0, 0 | 1,440, 1,373 |
| 1,000 | 0, 0 | 1,463, 1,467 |
| 2,000 | 0, 0 | 0, 0 |

In none of these did the room count a step over 2 ms or an unhashed one. The marks were exact, but their re-runs grew with the time that the room had been late.

## The options

Only the last was built.

- **Wake the thread when a gap begins.** That ends the luck, but does nothing for a room with no gap, or with one core.
- **Copy while steps run,** as the live migration of a virtual machine does. Each copy must then be checked against the page's hash, since a step
  may change a page and change it back. The pages that every step writes still need a pause.
- **Let the tick thread help.** Once a checkpoint has waited for 60 steps, the tick thread copies for up to 0.4 ms before each step. It uses only what the
  last step left of its allowance, only tries the lock, and writes only to memory that the other thread has already touched. A room with idle time never gets that far.

A wrong guess: the synthetic room with steps longer than its tick was expected to starve. It had a checkpoint within 52 steps of its window, in both of two runs.
So a late server need not starve, and the test uses one that calls `step()` in a bare loop.

## Heavy rooms

A room that wrote more than 0.4 ms could copy still starved. Three changes ended that for one that writes 2,500 pages a step. They were not measured apart.

- Of a page that is on the transfer already, only the quarters that were marked since are copied again.
- After 4 s, one step in sixteen gives all that is left of 1.8 ms, and at least 3 MiB of copying, so that a slow machine has checkpoints too.
- The check of the whole world is then put off, since it read each changed page again, and whole. The steps' own audit goes on.

A step that leaves no time for its own hash can have no checkpoint either.

Both tests that looped until they had enough checkpoints now pause at fixed steps, and wait for one within a bound. The world check's plays 8,000 steps, where it played at least 5,000.
