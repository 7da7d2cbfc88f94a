# A press waited for the old address of a recorder beside a holder

**Seen:** in one of 400 seeds of `tickrec-simulate --changes`, the cluster had moved and some shares were full. A press was refused only after 16.7 s, where 4 are allowed.

**Cause:** a press [waits for a recorder that is down](down-recorder-refuses-f8.md), unless that recorder has answered at another address.
This one shared its new machine with a holder, so it was never asked there, and its old address passed for a third machine.

**Fix:** an address is also given up if its recorder is listed on a holder's machine. The same history now ends after 3.0 s.

**Test:** `HoldMaker.DoesNotWaitForTheOldAddressOfARecorderOnAHoldersMachine`.
