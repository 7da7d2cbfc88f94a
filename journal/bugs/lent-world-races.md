# The mirror read a lent world's table of blocks while the room filled it
Kind: promise. State: fixed.

**Found by** ThreadSanitizer, in a model tester's audit.

**How it showed.** `./run sanitize` failed, with three races in one test.

**Cause.** A full transfer is the mirror's, but a room that lends its world goes on filling and dropping blocks. None of the three could spoil a checkpoint:

| Field | What the room did | Why no harm came of it |
|---|---|---|
| `hash` | Hashed the block again, and so added 0 | The world stands still, and a store of the same word changes nothing |
| `changed` | Added no pages to it | It was 0 before and after |
| `kept` | Set and cleared it | The mirror at once took every page as kept. What it had read only decided whether a page counted as changed at step 0 or at the first step, and no base is earlier than either |

Reading the code showed a fourth, which no run had met. A new mirror could find a block kept just as the room dropped it for an earlier mirror. Its read then failed, though it gave no wrong bytes.

**Fix.** The mirror takes only the hashes of a lent world, and the room no longer writes those. `kept` and `has_every_page` are atomic. A block that is dropped during a read is borrowed again.
The one suppression for the mirror now covers only the copy that a block's version validates. Every block that is read is also checked against its hash, as before.

**Cost.** None. The room hashes a lent world once less.

**Test.** `capture_test` under ThreadSanitizer, and `MirrorTest.ALentBlockThatIsDroppedWhileItIsReadIsBorrowedAgain`.
