# A heavy room's patched re-run

## The problem

A patched re-run of a heavy room should take 1.5 G + 0.3 s on one core, where G is the game's own time. Brawl's did not end
in ten minutes, and rooms with scattered writes took 2.3 G.

The shared machine's speed varied threefold within minutes. So a **ratio** below is all of a command's samples in `perf`,
divided by those in the patched game's own code in the same run. Each patch flips a bit in the last step but one, which is the slowest case.

## Brawl never ended

Lua caches the strings that C passes it, in a slot that the text's address picks. Any patch that moves a literal writes other slots. The
worlds were then unlike word for word, so the original could not be [mimicked](mimicking-the-original.md), and every step took the typed walk.
Games now link a `luaS_new` that passes the cache over. A Lua that is compiled as C++, or as one file, keeps its cache, and so do older builds.

## Where the rest went

Half of the time was then the re-run's own process. Brawl changes thousands of lines in each step. Each was compared, sent, written into two
views, hashed and compared again.

| Change | Brawl | 1,100 scattered pages |
|---|--:|--:|
| Before, as ratios | 3.1, 3.3, 3.4 | 2.5, 2.7 |
| The patched process checks itself against the live hashes, and sends its world every 25th step | Parent's share from 49% to 29% | 12% slower |
| And an original that must play starts from one file, which the control shares | 174,000 page faults became 140,000 | 222,000 became 189,000 |
| Both, as ratios | 2.3, 2.6, 2.8 | 2.4, 2.4 |

`LiveMatch` hashes each changed page with its pointers into the library put back where the original has them. If the sum is the live hash, the step is as
the live room's, by the same evidence as a mimicked one. At the first step that is not, the original plays from the last world that was sent. So does the control.
That is why scattered rooms gain little: those 24 steps write every page, and each copy of a world costs its page faults.

Light rooms send every step, as before.

## The roofline

Copying 40 MB on write costs 55 ms with its release. A patched heavy room makes four such copies for the window, three for the set-up test and at least three after a difference.

| Part of a patched Brawl, in one run that also sampled page faults | Of the patched game's time |
|---|--:|
| Hashing, matching and sending, with their page faults | 0.5 |
| The two views, restoring, and the typed walk that names the difference | 0.8 |
| The set-up test | 0.5 |
| The original's and the control's steps after the difference | 0.5 |

The game's own time includes its write marks. So the target needs nearly all of these to go, and is missed.

## What failed

| Tried | Result |
|---|---|
| Huge pages for a world's copies, in a probe | 13 ms for 40 MB if the memory was just freed, but 107 to 134 ms after 4 s. Page faults took 44 to 65 |
| `MADV_POPULATE_WRITE`, in the same probe | 27 to 42 ms. It pays only if most pages will be written, which nothing knows beforehand |
| Reading the original's old word for each pointer, as a hint | A quarter of the game's time, in cache misses. It is now read only if two words would do |

## On a quiet machine

`bench/reruns/run` at 3f789f5, three runs on one core. Brawl's G is 0.85 s, so its target is 1.6 s. A plain re-run took 1.38 to 1.40 s, and a patched one 3.25 to 3.70, or 3.98 at worst.
