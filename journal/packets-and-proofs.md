# A server's packets, and what they prove

## Where the sockets live

ioquake3 calls `pselect` 124 times and `recvfrom` 12 times in each 33 ms. To log each call's result, as rr does, would make every one a reading, and
a patch that polled once more would have no answer. So sockets and their queues are in the world. Packets are actions, sends are messages, and polling
logs nothing. Only `bind`, `listen` and `connect` need the machine's answer at once, and are readings.

The price is that a send cannot fail. TCP gets its back-pressure a step late, by an action. A test pushes 24 MiB at a reader that starts late, on the kernel and recorded.

A look-up's answer could have been an action too. But a proof moves actions, so it might come before its question. As a reading, it is filed under the name.

## The problem with proofs

ioquake3 scrambles each input with the last command that the client acknowledged. In a trial, a patch that printed one line to clients took the inputs that
decoded wrongly from 4 of 482 to 140. A check could then pass because the players had stopped making sense. And a proof shifts and repeats inputs, which
a protocol with sequence numbers drops.

| Option | Why not |
|---|---|
| The hook sends a decoded input out, and it returns as an action of the next step | Proofs would need no change, but every input would wait a second step |
| The hook calls straight through in a room, and a proof injects inputs in a mode of its own | The original, in that mode, would not have the live hashes. Nothing would then be exact |
| Drop the packets in a proof, and play only decoded inputs | Joins and acknowledgements would need hooks too. That is the rewrite which `tickrec record` is there to avoid |
| **A queue that the loader holds, logged as it is taken** | Chosen. The room and every re-run take the same path, with no added wait |

Only the last was built. OpenArena needs three lines for it, of nine in all.

## What it leaves

The packets still arrive as recorded, so whatever bypasses the queue, such as chat, may be garbled after a patch. In a long play the clients fall silent
after the first lap, and a server may time them out. An input that carries a time must carry it relative to the server's, or a shifted one is dropped as stale.

## What stood between OpenArena and a proof

- Its archives are symbolic links, and a link was taken to be any file. Once the patch had written another line to `games.log`, no map could be read, and other
  plays knew nothing of any file. A room now logs where a link leads, if that is a plain file with one name, and only those names are in doubt.
- Adding bots makes nine long steps in a row, each of which escapes its write marks. The room then gave the marks up for good, and scanned most of its world after every step:
  20% of a core, against 5% once a large world keeps them.
- With three clients the fix was proved. With 16, one nudged play hung each time, in ioquake3's reader of messages. The verdict was `inconclusive`,
  and blamed the patch. Such a play is now repeated without the packets from that step on. To drop them from the first difference was the other way, but then no client could join or acknowledge anything.
- The first check read the wrong element of `stats`, failed on both builds, and was rightly answered `still_fails`.
