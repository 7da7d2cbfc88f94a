# A release by filter took marks whose edit its gateway had not seen
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A gateway could not reach three of seven recorders. Marks got an owner through the other gateway, and `release --owner none` through the first took 7 to 12 of about 24.

**Cause.** Three holders that answered were taken to know a mark's edits. But repair and balancing move holds, and leave edits where they were, and this gateway had never heard that the silent three had the mark. The notes that correct a slow room's date stayed behind too.

**Fix.** A filter on edits or text takes nothing while three machines are missed. Notes of dates now go ahead of each copy of a window, so a release by age goes on. To move edits too, as is [now done](moved-marks-lose-edits.md), would not be enough: a holder that was restarting has missed them, and repair may copy from that one.

**Cost.** With three machines down, in a fleet of any size, a release by status, owner or text waits until one is back or given up.

**Test.** `Changes.AReleaseByEditsKeepsAMarkThatHasMovedAwayFromThem` and `AMarkOfASlowRoomIsNotOldOnceItHasMovedAwayFromThoseWhoDatedIt`, seen to fail without the fix. `AReleaseByFilterGoesOnWithThreeStrangersOrTwoHoldersSilent` demanded the fault, and now releases by age when three are silent.
