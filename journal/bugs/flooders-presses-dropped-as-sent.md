# Unsent presses of a tester who had pressed often were dropped if the share was full
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** A tester who got no answer in an outage pressed 14 times. The last four, one with the note, were refused when the file was sent, and the next `--send-unsent` exited 0.

**Cause.** A refusal that nobody heard was kept for later, except a flooder's. But pressing again is what anyone does who gets no answer.

**Fix.** All are kept. Each keeps its lower limit on the share.

**Cost.** A flooder's file waits until the shares are under 65% or 85% full.

**Test.** `Unsent.NoPressOfATesterWhoWentOnPressingIsLostToAFullShare`, seen to fail without the fix.
