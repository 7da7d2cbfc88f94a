# A burst of rooms with no gateway put up to twice the average on one recorder
Kind: promise. State: fixed.

**Found by** a model, who saw that a test held on only five seeds of nine.

**How it showed.** With 4,000 rooms in a second on 1,000 recorders, the busiest had 22 to 24 streams. The average is 12, and the test allows 22.

**Cause.** Placement, not the test. A recorder stops taking rooms at 18, but several of its neighbours place rooms on it at once, and each sees only its own. And a room that had found all its places busy went to the last one, however busy.

**Fix.** A recorder counts each room that it has sent as three until it arrives, and a room tries six more places. Neither was enough alone. Fresher loads changed little, and a lower threshold made it worse, since more rooms then ran out of places. The test now holds on 20 seeds of 20, with 20 to 22 streams.

**Cost.** A recorder stores 2.3 maps, where it stored 2.1. In a busy fleet a room may wait for more tries, still within 3 s.

**Test.** `Placing.FourThousandRoomsMeetByMapAndMakeNoHotSpot`, unchanged. Its own seed passed before too.
