# Two slow clocks made a release by age take a new mark
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** `release --older-than 30d` took a mark that was seconds old, when two of its holders had been 40 days behind.

**Cause.** Only a holder that disagrees with the room stores a reading, so the median was of room, slow and slow.

**Fix.** For `older_than`, a mark was made at the latest of all readings. Taking the very latest made a room with a fast clock keep its marks from ever ageing, so a reading that still lies in the future is left out. Marks that a95e6c1 saved have only their room's reading, and nothing can tell whether that was right.

**Cost.** For 30 days after a fast clock's reading has come true, `--older-than 30d` passes that mark over.

**Test.** `Changes.SlowCalendarsOnAllItsHoldersDoNotAgeAMark`, seen to fail without the fix.
