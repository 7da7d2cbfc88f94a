# In a split, a gateway gave a mark without its widening, and no warning
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A mark was widened on the small side. On the other, an export was short and a patch got "No difference", with no word of silent recorders.

**Cause.** The gateway counted only the silent holders that it knew of, and one cannot have every copy of a hold.

**Fix.** If a holder is silent, it counts all silent machines, and the answer says that it may be incomplete, as a look-up among recorders does. To refuse would stop re-runs in any partition.

**Cost.** None.

**Test.** `Changes.InASplitAGatewaySaysThatAMarkMayHaveBeenWidened`, seen to fail without the fix.
