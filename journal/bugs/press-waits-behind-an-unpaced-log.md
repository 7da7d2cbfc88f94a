# F8 waits for a minute in a room that logs thousands of runs a second
Kind: hang. State: fixed.

**Found by** two model testers.

**How it showed.** A tiny unpaced game declared one step a second, so that each step was a run of the log. After 200,000 steps flat out, F8 took 65 s, and was saved. At about 1,000 runs a second it took 0.5 s, and at 2,500 under 3 s.

**Cause.** The room's ring lets it get far ahead, and a press is planned only once the uplink has read up to its step: 63 of those 65 s. The uplink then has up to 65,000 resident runs, and walks them all several times for each look at the room and each batch that it sends.

**Fix.** One attempt failed. Each stream remembered where its untaken entries begin, and tidied its set only after a trim. The room's steps then took 42 s in place of 126, but F8 took 77 s: streams that lag still walk all that they lack, once for each kind, and so do the checkpointer and the clients' sender. It was undone. A cure needs the history indexed by kind for all of these, or a room that waits sooner. To read the press's steps first would leave a gap in the log.

**Cost.** None.

**Later.** Once 2,048 pieces are resident, a run takes up to 4,096 steps, so the walks stay short. The same 200,000 steps, recorded to a folder, took 16 s, and F8 then took 25 ms. The uplink also rests less between the parts of a backlog, which is all that simulated time shows. So `Streaming.APressDoesNotWaitForAllTheLogThatARoomIsAhead` also counts the runs.
