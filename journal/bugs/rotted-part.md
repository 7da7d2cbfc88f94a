# A room that used a rotted part of the cache could never be saved
Kind: loss. State: fixed, while the source is there.

**Found by** a model tester.

**How it showed.** Two bytes of a cached part were changed, and its time was kept. The next room's presses waited for good. Each room dropped only one bad part, so eight cost several rooms.

**Cause.** The packer trusted a file whose time had this boot's stamp. The damage was found only as the part was sent, when the bytes that it was made from were gone.

**Fix.** A part's file has a checksum of its name, id and object. The packer checks it at each use, while it has those bytes, and packs a bad part again. The stamp is gone. SHA-256 would need no new field, but is slower on the thread that a start waits for.

**After the room has opened.** A part then had one copy, so rot or a deletion still cost that room. Now its uplink or sender reads those bytes again from the build or the game's files, and uses them if they give the same id.
Rot after a part's first sending had gone unseen, since only that reading was checked. Each is now.

| Way | Judged |
|---|---|
| **Read the source again, where the manifest and the table of runs say** | Chosen. It mends any number of parts, costs a start nothing, and writes nothing to a disk that may be failing |
| One part of parity for each session | It outlasts a new deployment, but mends only one part, and each start would add up gigabytes |
| A second copy | It doubles the disk and the writes of a first start |
| Cut all the files again, and keep what is lacking | It needs no sizes in the list of parts, but reads gigabytes for one part |

The table, the lists and the readings that no file has cannot be read again, so their first 32 MiB now stay in the spool.

**Open.** A part that is lost after its source has changed is in no place on the machine.

**Cost.** Each start reads its parts' compressed bytes. In `bench/packing/run --gb 1`, a later room started in 1.0 s before and 0.7 to 1.0 s after. Those are two starts each on four cores at a load of over 100, so the cost was lost in the noise. A quiet machine, 4 GB and a cold disk were not measured.

**Test.** In `tests/e2e/servers/test_large_files.py`: `test_a_room_is_saved_though_every_part_in_the_cache_has_rotted`, `test_a_mark_is_sent_though_its_parts_have_rotted_since_its_room_opened`, which was an expected failure for one part, and the two tests beside it.
