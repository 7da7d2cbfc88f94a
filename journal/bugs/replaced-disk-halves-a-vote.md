# A replaced disk's old id halved its machine's vote on a claim
Kind: promise. State: fixed.

**Found by** a model tester, by reading. It was then shown with the real servers in simulated time.

**How it showed.** Of six machines, three had new disks and two were down. A release by filter kept a mark, though four machines answered. Nothing was lost.

**Cause.** [A machine's recorders share its vote](two-recorders-grant-two-claims.md), and an old id stays known while it is a mark's last hope.

**Fix.** The vote is shared among addresses, since that is where claims go.

**Cost.** None.

**Test.** `Changes.NorDoReplacedDisksThatAreAnotherMarksLastHope`, seen to fail without the fix.
