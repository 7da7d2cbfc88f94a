# `release --text verified` took every mark that a worker had verified
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** The word matched marks whose notes did not have it.

**Cause.** Every fact was among a mark's words, the workers' too.

**Fix.** Proofs are left out. They have a filter of their own.

**Cost.** The words of a proof's detail cannot be searched.

**Test.** `SearchTest.WordsAreFoundInEditsButNotInWhatWorkersSay`, seen to fail without the fix.
