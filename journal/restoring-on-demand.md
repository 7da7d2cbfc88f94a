# Starting a re-run before its world is whole

## The problem

In the fleet a re-run has one core, of which live rooms take a third, so every millisecond outside the game counts.
A profile of the reference room showed about 105 ms of them. The largest part was not the fetch:

| Part | ms |
|---|--:|
| Writing 40 MB into a memory file, mapping it in the child, and freeing it | 39 |
| SHA-256 | 16 |
| Receiving, decrypting and copying | 21 |
| zstd | 8 |
| Listing written pages after each step | 7 |

The game also waited for the last byte, so a slow holder's delay was added in full.

Figures are from a shared 32-core AMD EPYC virtual machine at a load of 15 to 45, with three recorders over TLS.

## Options

| Option | Result | Kept |
|---|---|---|
| Huge pages for the world's file (`MADV_COLLAPSE`), tried in a probe | 10 ms against 27 if the memory was freed just before. Otherwise 66 to 107 ms, since this hypervisor takes free huge pages back after 2 s | No |
| Restore chunks as the game touches them, and never fetch the others | Not built. It would save about 45 ms more, but `identical` would no longer show that a mark is whole | No |
| The same, but fetch and check the others while the game plays, and keep none (ee67cee) | Below | Yes |

| Median, from start to exit | Whole | On demand |
|---|--:|--:|
| Reference room, one core | 664 ms | 629 ms |
| The same beside four live rooms, 3 s apart | 861 ms | 822 ms |
| Reference room, four cores | 653 ms | 596 ms |
| 400 MB world, four cores | 1,252 ms | 839 ms |
| Ashfall, four cores | 279 ms | 261 ms |

The game now starts after 14 ms of fetching and restoring, against 75. The gain depends on how little of its world
a game touches in ten seconds. The reference room touches a twentieth. Ashfall gains little: its time only moved
from restoring to the first steps, which is what a game that asks for the rest at once looks like.

## How it works, and why

- **The child hashes nothing at first.** It starts from the sum of the manifest's chunk hashes. The parent checks
  each chunk against its own as it unpacks it, while the bytes are still in the cache.
- **Absent chunks are `PROT_NONE`.** Containers often forbid userfaultfd, and `mprotect` works everywhere. The price
  is that a system call given such memory fails. So a divergence is run again on a whole world before it is reported.
- **The rest is checked late**: halfway, or 256 steps before the end. Any earlier, and a game that spreads slowly
  would have chunks fetched twice.
- **The fetcher remembers a holder that lags.** A re-run now fetches several times, and would otherwise wait
  50 ms for a frozen holder in one fetch of three.

## Waiting for a late shortcut

A re-run used to wait 1 ms for each step that its shortcut saves, and at most 1 s. On twenty one-core machines, some
re-runs started from the base all the same, and took 4 to 7 s to catch up. It now waits 2 ms a step, which is what the
reference room takes to play them, and at most 4 s. Playing from the base meanwhile, and switching if the shortcut
comes, would be better still, and is not built.

## The second that was missing

Twice, a press took 1.3 to 2.1 s longer than its restore and play explained. The report's times now cover the whole
command, and in a run of 37 presses starting, asking the gateway and finishing took at most 7, 18 and 12 ms. The
likely cause was outside the re-run: the load driver deleted a destroyed recorder's folder on its own loop.

## Not explained

One re-run of a heavy room took 17 s as the machine's load jumped to 60. Its parts were not kept, and 60 more
did not repeat it. A fetch times out after 15 s, so three recorders stalled by their shared disk would fit.

## What is left on one core

Outside the game, a re-run of the reference room takes 12% of the game's time. Of that, SHA-256, AES, zstd, receiving and the chunks' hashes are a quarter, and cannot
go while every byte is verified. The kernel has two fifths, and no other single part has a twentieth.

The re-run used to wake for each step's answer. It now sleeps until the game has to wait, or for 40 ms. That took 744 context switches to 333, and under 1% off the
time: in five runs each, all samples over the game's were 1.13 before and 1.13 after at the median, which is inside the noise.
