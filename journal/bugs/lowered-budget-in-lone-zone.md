# A lowered budget moved no mark off the only recorder of a third zone
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The recorder stayed at 19 MB of 6 MB, and took no data, though four others had room.

**Cause.** Neither a move nor the drop of a spare could cost a mark a zone.

**Fix.** A recorder whose marks take more than repair would ever give it says so. Its copies then move as long as two zones are left. Repair cannot fill it that far again, so nothing moves to and fro.

**Cost.** Those marks are in two zones. The recorder ends within its budget and over its share, as far as repair may fill any, and repair goes on asking it for third zones in vain. A model tester saw 161% of the share, with every mark held and F8 and a drain working. The only recorder of a second zone still stays over its budget until that zone gets another.

**Test.** `LoweredBudget.MovesMarksOffTheOnlyRecorderOfAThirdZone`, seen to fail without the fix.
