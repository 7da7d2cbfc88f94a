# A hang after a large read re-ran as identical
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A step read 5 MiB and looped. The re-run said that the cause lay outside the game.

**Cause.** The uplink dropped a hung step's readings if they passed 4 MiB, and the re-run took a missing reading as proof that it had got further than the room.

**Fix.** The cut is gone. The readings go into objects, as the log's do. The spool keeps them under keys of their own until no hang's mark is left, so a new uplink or a sender has them too. Marks that were already cut cannot be told from whole ones.

**Cost.** The uplink compresses what the hung step has read, and the mark holds it.

**Test.** `test_stalls.py::test_each_mark_of_a_step_has_all_that_it_had_read`.
