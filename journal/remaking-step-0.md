# Making step 0 again

## The problem

Every re-run fetched a whole world: 21 MB for the reference room, of which 1 MB had changed since step 0. On the fleet's one-core machines that costs 140 to 220 ms
at each end, and a [split window](split-points.md) would pay it for every part. The floor is the changed bytes, the log and the build: about 1.7 MB.

## Options

| Option | Outcome |
|---|---|
| Store every checkpoint as one difference from step 0 | Not needed. A chunk already keeps its first key until its deltas outgrow it, so a bit for each object of the piece is enough, and no format changes |
| Fetch the manifest, make step 0, and compare hashes to learn what is wanted | Needs no bits, but costs two more rounds of fetching, and cannot tell beforehand whether it will pay |
| Make the world in the process that then plays it | Rejected: that process would have set-up's statics, so a game that breaks the rules would re-run on one machine and not on another |
| Make it and fetch it at once, and take the first | Rejected: on one core it costs both |
| Never fetch or make what the game does not touch | Only for a split window's later parts. The first still checks the whole world |
| A second process makes it, if the room's own time for that is under the expected time to fetch | Chosen |

Making it is priced at the room's time, 5 ms, 0.4 ms for each MB of the world, and the fetch of set-up's files. Fetching is priced at 2 ms a MB from a file or the cache, 5 within one
machine and 10 over a network, plus TCP's slow start. The last is a gigabit link by arithmetic, and was not measured.

## What it gains by itself

`bench/reruns/opening.py`, an old mark on one core, a minute into the session. They are medians of three on a shared computer, with recorders on the same machine.

| | Reference | Drifting | Loads for 10 s | Brawl | Scattered | Sweep |
|---|--:|--:|--:|--:|--:|--:|
| MB fetched at 7b1a10a0 | 20.9 | 23.1 | 20.7 | 22.3 | 22.1 | 51.6 |
| Making step 0 again | 1.8 | 20.4 | 21.0 | 2.4 | 22.1 | 51.7 |
| And with deltas of changed lines, which keep a key for longer | 1.8 | 12.6 | 21.0 | 2.2, or 22.0 | 22.1 | 51.5 |
| Processor seconds, with the recorders': before; in the second row | 0.75; 0.77 | 0.79; 0.77 | 0.75; 0.78 | | 4.28; 4.39 | |

**Within one machine it saves bytes, and no time.** The wrong guess was that step 0 costs the reference room 25 ms. In one trace the game took 8, and the kernel 37 to find 40 MB for the
memory file. So the gain in time is where bytes are dear: through the fleet's tunnel, which was not measured here, and [from afar](distant-engineers.md).

Brawl takes about 50 ms to make its world, which within one machine is a toss-up, and the choice went both ways in different runs.
A room that loads for 10 s is never made again, and one that drifts gains only in its first minutes.

## What it costs

A plain `identical` no longer shows that every stored byte is intact. Workers' verification and `--full-hash` still read them all.
A game whose set-up does not repeat pays for making it and then for the fetch, in every re-run.

## What went wrong

The first test of the fallback was a unit test. A player is this same program with other arguments, so the test binary ran its tests again, without end. A player now refuses to start another,
and the test uses the real command.
