# A press of an old step waited for recorders that would never answer
Kind: hangs. State: fixed.

**Found by** a model tester (unsent-press-waits-for-ever, old-press-ignores-denial). Both came with the wait for an old step's recorders, and 0.2.0 has neither.

**How it showed.** `uplink --send-unsent` had not ended after 16 minutes. With a revoked token, a press had no answer for ten.

**Cause.** The wait lasts ten minutes, but a sender begins anew every five. And a denial counted as silence.

**Fix.** A sender waits for four fifths of its turn. A denial is an answer.

**Cost.** Once its room has gone, such a press gives silent recorders four minutes and not ten.

**Test.** `Unsent.ASenderEndsThoughAnOldStepsRecordersAreGoneForGood` and `Streaming.ButNotForOnesThatTurnItsTokenAway`.
