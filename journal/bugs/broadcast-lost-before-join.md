# `clients` called a message to everybody lost for a client that had not joined
Kind: wrong answer. State: fixed.

**Found by** a model tester, as a lead.

**How it showed.** A client drew frames of step 0 while it loaded. Messages of the steps before its join were listed as lost.

**Cause.** Any frame of an earlier step was taken to show that the client was listening.

**Fix.** Such a message's fate is unknown, if the log has nothing of that client up to its step, and has its join later.

**Test.** `Matcher.AMessageToEverybodyIsNotLostToAClientThatJoinsLater`.
