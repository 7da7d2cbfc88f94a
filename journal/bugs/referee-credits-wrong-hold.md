# The simulation's referee reported the withdrawal of an acknowledged hold that was none
Kind: promise. State: fixed.

**Found by** seed 9551, the only one of 0 to 9,999 that failed at 4f7582f4.

**How it showed.** "rule 11: rooms1 withdrew an acknowledged hold".

**Cause.** The referee's, not the product's. A first attempt reached three recorders at different times, and was given up when an object was out of reach. A second, of the same steps, was acknowledged. An answer has no hold's id, and the referee credited the first, whose withdrawal was sent just after the answer. The second stayed whole. The first guess was that their steps would tell them apart.

**Fix.** A hold must also give the reason for shortening that the answer gave. That narrows which holds can satisfy the referee.

**Cost.** None.

**Test.** The seed passes at that commit with this condition, and fails without it.
