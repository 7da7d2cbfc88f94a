# Design journal

One file for each key decision: the problem, the options with their numbers, the choice, and what went
wrong. Unlike docs/, entries describe the time at which they were written. Start with
[prior-art.md](prior-art.md) and [no-consensus.md](no-consensus.md). Verdicts on patches are in
[whole-state.md](whole-state.md), [whole-patch.md](whole-patch.md), [excluding-luck.md](excluding-luck.md) and
[judging-verdicts.md](judging-verdicts.md).
Hashing heavy steps is in [write-marks.md](write-marks.md).
How marks are found without a gateway is in [directory.md](directory.md).

| Tag | Commit | What it is |
|---|---|---|
| `first-working` | a25b118 | The first commit on which `./run demo` passed, from F8 to a proven fix |
| `baseline` | 389ed7a | The untuned product with the load driver. Later versions are timed against it |

Between the two, some robustness work had already landed, so `baseline` is slightly more than
`first-working` with a driver.
