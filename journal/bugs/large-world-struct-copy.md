# In a world of over 1 GiB, copying a struct gave a wrong live hash
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** F8 said saved, and the re-run diverged after a 2 kB struct was assigned.

**Cause.** A string instruction marks one card more than its bytes fill, and counts on a mark to cover the 256 bytes after its card. With larger cards, the end of the copy could lie past that.

**Fix.** The rewrite for larger cards makes the loop mark two more. It is in the loader, so built games get it too. Other marks cover at most 256 bytes, or are made for each 1 KiB, and so hold at any size of card. Hashes that were already recorded wrongly cannot be mended.

**Cost.** One more card for each string instruction, in worlds of over 256 MiB.

**Test.** `Scribbler.AStringInstructionMarksEveryQuarterThatItWritesWithCardsOfAnySize`, which compares marks with the bytes that changed.
