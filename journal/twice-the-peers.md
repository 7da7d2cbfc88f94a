# Twice as few bytes, or twice as quick to a moment

## The problem

Two rows of the peers' table are not twice as good: the bytes, against `zstd --patch-from` every 30 s, and the time
to an unmarked moment, against a keyframe every 30 s. Twice as good is 76 kB/s, and half the keyframes' time.

## What the bytes are

`bench/bytes/run`, in kB/s for all copies. The floor counts only bytes that are random.

| Part | Stored | Floor | Of what |
|---|--:|--:|---|
| Log | 33.9 | 32.2 | Three copies of 7.7 of inputs, 2.6 of messages and 0.5 of hashes |
| Checkpoints | 52.5 | 50.0 | Six of 1 MB in 120 s: a base on three recorders, and three waypoints on one |
| The rest | 0.5 | | |
| All | 86.9 | 82.2 | |

No encoding can reach 76. The room rewrites 96% of its 2 MB hot part in 13 s, and half of that is random, so a
checkpoint costs 1 MB however soon it follows the last. Only the schedule is left. With a checkpoint every T
seconds, and one every B on all three recorders, the floor is 32 + 1000/T + 2000/B kB/s, and a moment is on average
T/2 seconds of play from its checkpoint.

Twice as quick needs T under 15 s, which costs at least 99 kB/s with no bases at all. Half the bytes needs T over 22 s.
**So no schedule wins both.** Nor can the replay be hurried: each step of the game needs the last.

## Winning one

Each row changes one constant in `uplink/options.hpp`, at c8eb7fe. The three ran side by side, at a load average of
about 50, so compare each time with its own keyframes'. It is the mean of 20 moments, and the first two rows differ only by
where those fell.

| Base every | Waypoint every | kB/s | Times fewer bytes | To a moment | Keyframes |
|---|---|--:|--:|--:|--:|
| **120 s** | **30 s** | **86.9** | **1.76** | **1.20 s** | **1.17 s** |
| 360 s | 30 s | 74.6 | 2.05 | 0.85 s | 1.16 s |
| 120 s | 12 s | 137.2 | 1.11 | 0.51 s | 1.17 s |

The third row wins the time, but its 50 kB/s more would take `reference.toml` from 4.1% of the naive bytes to about
5.4%, past the limit of 5.

The second wins the bytes and costs no time to an unmarked moment. In one run each of four reference rooms, with 55
ordinary presses and a crashed recorder, it cost the presses little: a median acknowledgement of 10.1 ms against 8.3,
and F8-to-rerun of 821 ms against 807.

## The choice

The first row stays, because of the marks that have no shortcut: the share was too full for it, or the room's machine was
lost just after the answer. Once their session is evicted they are played from their base. By arithmetic, that is up to
22 s of the game's work with a base every 360 s, where it is now up to 7. Every mark would also hold 1.4 MB more log on
average, in each copy. F8-to-rerun matters more than 14% of an unmarked room's bytes.

Letting each recorder hold its own waypoint for a mark would need no bases, and its floor is 66 kB/s. It was not built:
rule 8 asks for one hold on all three, which is what lets any holder mend another.
