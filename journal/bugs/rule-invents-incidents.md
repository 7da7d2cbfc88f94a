# A new rule marked incidents that never happened
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** A check that remembers was added while a room was live.

**Cause.** It began in mid-session, with no past.

**Fix.** The kept steps before it lead the check in, and are not reported.

**Cost.** A rule's first round plays all that is kept of each live room.

**Test.** `RuleTallyTest.LeadsTheCheckInOverStepsThatWereThereAtFirst`.
