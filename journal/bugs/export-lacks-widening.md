# A look-up left out a widening when one machine was down and two were late
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `export` wrote a shorter file, and a patch got "No difference", with no warning.

**Cause.** After the first holder's answer the others had 15 ms, unless more than three were up.

**Fix.** They have a second, if those that have not answered, silent ones included, could have every copy of a hold. If so many stay silent, the mark opens with the window that is in reach, and commands say that it may be incomplete.

**Cost.** Such a look-up takes up to a second longer.

**Test.** `GatewayTest.ALookUpWaitsForLateHoldersThatMayHaveAWidening`, seen to fail without the fix.
