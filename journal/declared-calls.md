# One table of calls, and plays that guess nothing

## The problem

One class of 1,179 lines and 37 fields recorded, replayed and invented a game's answers. By a model's count, 50 of its lines asked which of these it was doing.
Sockets and threads were about to be added to it.

In a proof's other plays, any change to a file was taken to work unless something was known against it. Each wrong proof had added knowledge: the play's own files, then
the 20 minutes of log before the window. A file that was older still, or that another program had removed, [still gave a wrong proof](bugs/plays-forget-older-files.md).

## The split

| Option | Outcome |
|---|---|
| Three classes, each with its own version of all 37 calls | Rejected on reading. Most of a call is working out what its answer is filed under, and two copies of that would drift apart and break old recordings |
| One function for each call, over a small interface with three sources | Chosen. A row of the table names that function, what a re-run does without a reading, and how the call is simulated |

A row with no `simulate` function ends the play, so a new call denies by default.

The tick thread's processor time for a step, in three runs each at a load of 100. The last row is the cost of the next section's listing.

| A step that | ff0cc037 | Now |
|---|--:|--:|
| Does nothing | 20 to 22 µs | 21 to 24 µs |
| Reads 150,000 lines with `fgets` | 15 to 20 ms | 14 to 15 ms |
| Renames a save in a folder of 500 names | 110 to 130 µs | 240 to 270 µs |

## Denying by default

The earlier fix had rejected this, since no fix could then be proved for a game that writes numbered saves: nothing in a recording said that `save-0042` was free.
So the room now records that. Before a step first makes a name in a folder, it logs a hash and the type of each name there.
Hashes, because a log should not have names that the game never read. A log that is only opened, or a `mkdir` of a folder that is there, takes no listing, since some games do those in every step.

That replaced the reading of earlier log, and the guess that a whole path is any relative one that it ends with. A play now relates the two only if the game has called `getcwd`.

Of the existing tests in which a true fix was proved, ten became `inconclusive`:

- In seven, another program makes or removes the game's files. They had been proved by assuming that it would do so in a play as well.
- In three, the game last touched a name 2,000 steps before the window, and made nothing else in that folder. They are proved again once the window makes anything there.

A patch's own `mkdir` now needs `--afresh` too.

## Settings outside the world

A patch that only changed `std::cout`'s format, or an `OWN_MEMORY` engine's environment, had all the live room's hashes and was called identical.
To move the format into the world was rejected: a logger's thread shares it, and would make the hash depend on timing. It would also give older recordings other hashes.
To refuse the call would refuse every `std::setprecision`.

So a re-run compares these settings with what the room logged. If the patch's are others, the original is played too, since a scope that ran only in the room changes them for both.
Only a setting that differs from both makes the verdict `inconclusive`.

## What is still assumed

The disk has room and lets the game write, a lock is free unless the room was ever refused one, and a name that `mkstemp` has just drawn is free.
