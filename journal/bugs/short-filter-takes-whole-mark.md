# `release --state short` took a mark that had all its copies
Kind: loss. State: fixed.

**Found by** a model tester, by reading.

**How it showed.** In a test, a mark was saved on a recorder that one gateway could not hear. That gateway released it as short.

**Cause.** A filter on missing copies waited only for silent recorders that were known to have the mark.

**Fix.** It needs a report from every recorder that has not been given up.

**Cost.** Such a release takes nothing while any recorder is silent.

**Test.** `Changes.AMarkIsNotReleasedAsShortByAGatewayThatNeverHeardOfItsThirdCopy`, seen to fail without the fix.
