# A press of an old step was refused as evicted while its recorders were down
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A press named a step of two minutes before. The room's three recorders were down, and three others were up. It was refused, though nothing had been evicted.

**Cause.** The uplink took recorders' silence for their lack of an object.

**Fix.** For a step that has left the spool, the press waits while nobody lists it and as many recorders are silent as it has copies. To wait whenever any is silent would let one dead recorder hold up every such press. After ten minutes it is refused as before. So is one whose three recorders all fail between that listing and the fetch.

**Cost.** Such a press makes one more round of calls.

**Test.** `Streaming.APressOfAnOldStepWaitsForTheRecordersThatHaveIt`.
