# With no gateway, a mark that had been moved lost its edits
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Balancing moved marks off three recorders. With no gateway, those disks were replaced one at a time. All 22 marks survived, and 4 had no owner.

**Cause.** Recorders count only holds, and copy the edits that they have with a hold that is short. A move that a gateway ordered left the edits behind.

**Fix.** Every copy of a window is followed by the edits that its source has. Tombstones, and edits that no holder has, have [a fix of their own](releases-forgotten-with-no-gateway.md).

**Cost.** One more call and sync for each window with edits that is copied. The source keeps its edits until the mark is released.

**Test.** `LostCopies.TakeNoEditOfAMarkThatHasMoved`, seen to fail without the fix.
