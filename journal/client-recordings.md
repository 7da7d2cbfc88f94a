# Client recordings: small, clock-free, and never lost in silence

## Size

256,000 clients each send an input and receive a message 30 times a second. A room's whole budget is
100 to 200 kB a second over three copies, so what its 64 clients add has to be a small part of that.

The log already has the inputs, and a re-run makes the messages again. A frame therefore needs only
numbers and digests. These are the bytes for one second of a full room (1,920 frames), from a throwaway
program that encoded the same frames each way, with zstd at level 1:

| Encoding | Bytes |
|---|---|
| Fixed-width fields, 64-bit digests, uncompressed | 84,480 |
| The same, compressed | 44,478 |
| Differences, with 64-bit digests kept apart | 32,113 |
| The same, with 32-bit digests | 16,523 |
| 16-bit digests, between the numbers | 12,589 |
| 16-bit digests apart, one object for each client | 10,428 |
| **16-bit digests apart, all clients in one object** | **8,653** |

Digests are nearly all of it. Sixteen bits are enough, because a digest never finds anything: the step
or sequence number does, and the digest only confirms it. A changed message passes one time in 65,536.
Merging clients matters less for bytes than for holds: a 30 s mark names about 30 pieces, not 1,920.
`Frames.AFullRoomCostsUnderFiveBytesAFrame` keeps the figure from slipping.

## What "lost" means

The first format numbered batches by their upload, as it does screenshots. Writing the matcher showed
that this cannot tell a message that never arrived from a batch that never arrived, so an overloaded
client would have been reported as losing messages. Frames now count up by one, and "lost" is said only
inside an unbroken run. The rest is "unknown".

The first matcher took the nearest logged action with the same sequence number and digest. A client
that restarts uses its numbers again, and players repeat inputs, so a lost input found its namesake from
before the restart. Now each of the two must be the other's nearest.

## When an upload is done

| The receipt is sent | Consequence |
|---|---|
| When the uplink has read the upload | Simple, but the tester never hears of what the uplink sheds later |
| **When a recorder has it, or it is counted as dropped** | The client holds a few screenshots for longer, and a slow cluster pushes back on its own |

The second was built. With it, offered = stored + dropped holds at the client and in the room's reports
alike, across a crash of the uplink.

At first a screenshot was one message, and only the client reported its own drops. The flood test
(`tests/e2e/record/test_clients.py`) showed the hole: a client that left with a backlog had its last notice stuck
behind megabytes in the kernel's buffers, and those screenshots were neither stored nor counted. Waiting
longer would not help a client that crashes. Now each is announced at once, images travel in 16 KiB parts
that anything small can pass, and the uplink counts what was announced and never came.

## Transport

A room has no certificate, and testers have no cluster token, so the calls between tickrec's own
processes did not fit. The room already gives each client a secret ticket, which makes a TLS 1.3
pre-shared key: both ends are authenticated, and no cryptography is home-made. Sending uploads over the
game's connection was ruled out, since they would then pass through the room's tick.

The SDK has no thread. Its work is one non-blocking read and write a frame, and the 64 bots of a room
share one thread with it. The price is that a client which draws no frames must call `poll`.
