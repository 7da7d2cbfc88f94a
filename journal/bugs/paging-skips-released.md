# Pages skipped a mark that was released between two of them
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** With `state=any`, 29 of 30 were listed.

**Cause.** A released mark was sorted by its release, which moved it behind the cursor.

**Fix.** Only a list of nothing but released marks is in that order.

**Cost.** None.

**Test.** `SearchTest.PagesDoNotSkipAMarkThatIsReleasedMeanwhile`, seen to fail without the fix.
