# `status` named a healthy recorder beside two that were cut off
Kind: wrong answer. State: fixed.

**Found by** a model tester. No release has it.

**How it showed.** Two of 90 recorders were cut off from the other recorders, but not from the gateways. `status` said that three could not be called.

**Cause.** A recorder that is accused, and accuses several, counts as cut off. A healthy one that is linked to both of the two fits that, since they accuse it in turn.

**Fix.** Those that complain of most are judged first. Once one counts as cut off, its complaints count against nobody.

**Test.** `AddressCheckTest.OneThatIsLinkedToTwoThatAreCutOffIsNotNamedWithThem`.
