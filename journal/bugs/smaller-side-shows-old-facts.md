# A gateway on the smaller side of a split shows what has since changed
Kind: verdict. State: fixed.

**Found by** a model tester's record check.

**How it showed.** It listed marks as having no owner after one was acknowledged through the other gateway, and answered a widening with steps 937 to 2737 after 0 to 2827 were held. Each answer said that four recorders were silent, and the mark was whole after the split.

**Cause.** Nothing that it can hear knows of the change.

**Fix.** None was tried. It cannot have the right answer, so it could only refuse every read while three machines are silent, which a large cluster often has.

**Cost.** None.

**Test.** `Changes.DISABLED_InASplitAGatewayShowsNoOwnerThatHasBeenReplaced` was then expected to fail.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: such an answer says how old it may be. The test is now `Changes.InASplitAGatewaySaysHowOldItsAnswerMayBe`.
