# `status` had no warning while marks were in one zone only
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** One of two zones had its disks replaced. 46 s later 12 of 16 marks had three copies in the other zone, and `status` had no warning. Losing that zone then lost 10 of them.

**Cause.** A mark was `short` only if it was on too few machines. Repair knew of the zones, and the mark's state did not.

**Fix.** The state uses rule 8's whole goal. A zone counts while it is silent, until its recorders are drained or given up. So `status`, `marks --state short` and the alert all follow.

**Cost.** Marks stay `short` for as long as the second zone is down, and until repair has reached a zone that has just been added.

**Test.** `Membership.AMarkIsShortWhileAllItsCopiesAreInOneOfSeveralZones`.
