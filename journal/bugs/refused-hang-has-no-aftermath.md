# A refused hang whose room was later killed with its uplink had no aftermath, and was said to have died there
Kind: verdict. State: fixed.

**Found by** a model tester of [an earlier fix](hang-mark-dropped-on-full-share.md).

**How it showed.** The room played 1,289 more steps. The mark had none of them, and its re-run said that the live room died at a point that the re-run passed.

**Cause.** The session was copied to the disk at the refusal, while the step still ran, and never again.

**Fix.** It is copied again when the marked step is logged, and when its aftermath is.

**Cost.** Up to two more copies for each such hang.

**Test.** `Unsent.SoDoesWhatItsRoomPlayedAfterTheRefusal`, seen to fail without the fix.
