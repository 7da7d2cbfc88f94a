# With no gateway, one missed call left a release or an edit short of copies
Kind: loss. State: fixed.

**Found by** a model tester, by reading. It was then shown with the real servers in simulated time.

**How it showed.** A holder of a tombstone died, and each recorder that could take a copy failed one call. The tombstone stayed on two machines. An edit whose hand-over failed once was lost with its only disk.

**Cause.** A pass over the ledger counted as done whoever had missed a call. Only a change in who answers the roll call began another.

**Fix.** A pass in which a call failed is made again after 20 s. A holder that misses only the look-up for a mark is not noticed, but each of the edit's three recorders makes its own.

**Cost.** While there is no gateway and a holder is found but cannot store, the pass repeats every 30 s or so.

**Test.** `LostCopies.OfAReleaseAreReplacedThoughTheOnlyTakersMissOneQuestion` and `OfAnEditAreHandedToHoldersThatMissTheFirstTry`, seen to fail without the fix.
