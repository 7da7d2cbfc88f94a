# Splitting a sweep whose check remembers

A sweep needs short pieces, to fill the workers and to lose little when one dies. But a check may keep values from any earlier step,
so a piece that starts in mid-session can miss an incident or invent one.

| Option | Outcome |
|---|---|
| One play for each session | Not built. It is exact, but one long room uses one core |
| Pieces with a fixed lead-in | Not built alone. It is silently wrong for a check that counts or keeps a maximum |
| A lead-in of 5 s, and a digest of the check's variables on both sides of each cut | Chosen. If the two differ, the stretch is played again in one |

The digest walks the globals and upvalues in key order. A value that it cannot compare, such as a pointer into the world, counts as a difference.

## What failed

At first no piece ever joined: the answers were right, but a test that counts pieces saw 16 in place of 12. `math.random` keeps its state in a
userdata, seeded from the clock. Checks now get a fixed seed, and that state is part of the digest.

## Not measured

The lengths of pieces (60 to 300 s) and of the lead-in are reasoned, not tuned. Nothing has been run at scale.
