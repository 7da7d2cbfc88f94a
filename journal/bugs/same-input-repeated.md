# `clients` took equal inputs for one that was sent again
Kind: verdict. State: fixed.

**Found by** a model tester, who tried to break the fix of [inputs that are sent again](resent-input-lost.md), which caused it.

**How it showed.** With a key held down and a sequence number of one byte, punctual inputs were called late.

**Cause.** All equal sendings within 90 steps of each other were one input.

**Fix.** They are one only if they lie closer than half the time between two applications of that input.

**Cost.** None.

**Test.** `Matcher.InputsWhoseSequenceNumbersWrapRoundAreNotOne`.
