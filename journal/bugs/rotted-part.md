# A room that used a rotted part of the cache could never be saved
Kind: loss. State: partly fixed.

**Found by** a model tester.

**How it showed.** Two bytes of a cached part were changed, and its time was kept. The next room's presses waited for good. Each room dropped only one bad part, so eight cost several rooms.

**Cause.** The packer trusted a file whose time had this boot's stamp. The damage was found only as the part was sent, when the bytes that it was made from were gone.

**Fix.** A part's file has a checksum of its name, id and object. The packer checks it at each use, while it has those bytes, and packs a bad part again. The stamp is gone. SHA-256 would need no new field, but is slower on the thread that a start waits for.

**Open.** A part that rots after its room has opened, and before any recorder has it, still costs that room. It has one copy on the disk. The next step is for a sender to read the source again, where that still has the part's hash.

**Cost.** Each start reads its parts' compressed bytes. In `bench/packing/run --gb 1`, a later room started in 1.0 s before and 0.7 to 1.0 s after. Those are two starts each on four cores at a load of over 100, so the cost was lost in the noise. A quiet machine, 4 GB and a cold disk were not measured.

**Test.** In `tests/e2e/servers/test_large_files.py`: `test_a_room_is_saved_though_every_part_in_the_cache_has_rotted`, and `test_a_mark_is_sent_though_a_part_has_rotted_since_its_room_opened`, which is expected to fail.
