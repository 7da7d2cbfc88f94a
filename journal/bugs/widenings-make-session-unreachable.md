# Many widenings made a long session unreachable
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** In `widenings-make-session-unreachable`, after 92 widenings to the start of a four-hour session, the next failed with "none of its recorders answers". Each look-up took a recorder 1.5 to 2.2 s.

**Cause.** A listing unpacked every piece of every hold, though they name the same ones.

**Fix.** A hold keeps its pieces apart in memory, and a listing unpacks each distinct one once. With 240 widenings a look-up took 0.2 s, and another room's F8 waited up to 0.2 s.

**Cost.** It still compares every piece of every hold, so about 2,000 such widenings of one session would be as slow again.

**Test.** `Holding.AListingUnpacksEachPieceOnce`.
