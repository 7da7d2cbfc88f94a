# Two edits with one `was` both won if their gateways reached different holders
Kind: loss. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** One gateway was cut off from two of a mark's holders, and another from the third. Both edits got 200, on 12 of 12 marks. A release by filter rests on the same claims.

**Cause.** One holder's grant counted as the claim, so two gateways could each have one.

**Fix.** A claim needs every holder. If one is missing, it needs one of them and over half the machines. Any two such claims meet. Without that, an edit with `was` is refused and a release by filter keeps the mark. Most of the holders would not do: it does not meet a claim of one holder and most machines.

**Cost.** While a holder is silent, an edit of its marks makes two more calls to every recorder, and can take 0.3 s longer.

**Test.** `Changes.OfTwoEditsThroughGatewaysThatReachNoHolderInCommonOneWins`, seen to fail without the fix.
