# A mark held no screenshot if its room and uplink were killed in the 10 s after it
Kind: loss. State: fixed.

**Found by** a model tester of the clients.

**How it showed.** Six screenshots were confirmed as stored, and the container was stopped 5 s after F8. The mark held none, and listed no drop.

**Cause.** Only the uplink holds clients' uploads, and it did so after the aftermath.

**Fix.** The F8's own screenshot is held as soon as it comes. Routine ones, like the aftermath, are not promised, and are still left as unmarked history: `tickrec clients` shows them until they are evicted. Holding all at once was rejected. With 64 players it puts megabytes on the link just as a re-run fetches the mark, and the aftermath's would still be lost. A full fix has gateways finish the holds of an uplink that has gone.

**Cost.** One more small hold for each press that has a screenshot.

**Test.** `Streaming.AMarkKeepsItsOwnScreenshotThoughItsMachineIsLostBeforeTheAftermath`, seen to fail without the fix.

**Later.** A sender finishes the mark from the [rescue files](../rescue-files.md). Only a lost machine still costs these.
