# `--full-hash` on workers was of another step
Kind: wrong answers. State: fixed.

**Found by** a model tester (split-full-hash-of-another-step).

**How it showed.** For a crash's mark, `full_hash` was null here. On workers it was the hash at the end of the first piece.

**Cause.** Joining the pieces kept an earlier one's hash if the last had none.

**Fix.** Only the last piece's is taken.

**Cost.** None.

**Test.** `Pieces.HaveOnlyTheLastStepsFullHash`.
