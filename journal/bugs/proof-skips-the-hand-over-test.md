# A proof and a batch did not test the hand-over
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A refactoring that asks a vector for its capacity was "Proved" on a late mark, where `rerun` said that the patch needs a world of its own.
On a young mark, `batch` and the API said "Differs" where `rerun` said "No difference".

**Cause.** [The test of a hand-over](difference-that-the-hand-over-made.md) was left out of every proof, since a proof plays from step 0 itself. But it does not on a late mark,
with `--from`, or if the original passes, and `batch` and the API run every case as a proof.

**Fix.** The test is left out only where the proof does play from step 0. It is made for the fix of a crash too.

**Cost.** Those cases take as long as `rerun --build` does. What a room's first minute does not show is still missed on a late mark.

**Test.** `tests/e2e/patch/test_holders.py::test_nor_does_it_prove_the_patch` and the test after it, seen to fail without the fix, but for the crash on a late mark.
