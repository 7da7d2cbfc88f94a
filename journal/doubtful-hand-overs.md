# Refusing a hand-over that is in doubt

## The problem

A hand-over searches for pointers that it could not correct. At first a find only put "In doubt" before
the verdict, since chance can make such bytes. A script that read the exit code still took the patch for
proved. To refuse instead, the search had to stop crying wolf.

## The odds

Six random bytes spell one given address once in 2^48 tries. These are expected false alarms in one
hand-over, by arithmetic, for uniformly random bytes:

| World and patch | Any six bytes | With the rules below |
|---|--:|--:|
| 40 MB undescribed; 1 MB of constants and 10,000 symbols move | 0.15 | 0.0003 |
| 40 MB of described 8-byte numbers, which all move | 0.7 | 0.0007 |
| 40 MB undescribed, and 20 MB of described 4-byte values move | 2.8 | 0.0008 |

A word whose two highest bytes are zero has all 64 bits as evidence, and always counts. Otherwise it must be
aligned, which is one try in 8. It must then either be exactly a symbol's address, or have a usual tag, which
one random pair of bytes in 121 is. In the heap it must also lead to the start of a described value.

The last row is the test `Doubts.FortyMegabytesOfNoiseRaiseNone`. Memory that is not random, such as a
stale pointer with one byte overwritten, follows no such arithmetic. For that we rely on the tests that hand
Ashfall and the examples, Lua included, to other builds.

## What it costs

The search no longer sees a pointer that is both tagged and unaligned, or one into the heap with a full
16-bit tag. It never saw offsets or hashes. Those can be in described integers too, so the report says so whenever
anything moves, and not only when the world has undescribed memory. [A control](control.md) later replaced that warning.
