# A release by age took a new mark when a gateway shared a fast machine with a recorder
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Two machines of four, or of five with one down, were 40 days fast. `release --older-than 30d` took every mark.

**Cause.** The gateway's clock was counted beside its machine's, and machines that were down were not counted at all.

**Fix.** The time is what most of all the machines agree on, whatever the silent ones would say. The gateway's own clock counts only if fewer than three are heard.

**Cost.** With machines down, one wrong clock can be enough to keep marks from a filter by age.

**Test.** `Changes.AGatewayOnAFastMachineDoesNotOutvoteAsManyThatAreRight`, seen to fail without the fix.
