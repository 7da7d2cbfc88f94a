# A release by age takes a young mark whose readings are all slow or fast
Kind: loss. State: fixed.

**Found by** a model tester's record check.

**How it showed.** A room was a day slow, one holder three days slow and one fast. The right holder's disk was lost with no gateway. `release --older-than 1h` took a mark of 10 s.

**Cause.** The median is a slow reading, and the one in the future is left out, as it is known to be wrong.

**Fix.** None. To take a reading in the future as a sign of youth was [tried before](two-slow-clocks-release.md): a fast clock then kept its marks from ever ageing. Doing so only where no two readings agree was not tried, for lack of time. Nor was correcting each note by how far its writer's clock is off now. Under a load with those wrong clocks and that loss, one release took 18 young marks.

**Cost.** None.

**Test.** Then expected to fail: `Operations.DISABLED_AMarkIsNotOldIfItsOnlyReadingThatIsNotSlowIsFast`.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: ages come from ledger time. The test is now `Operations.AMarkIsNotOldIfItsOnlyReadingThatIsNotSlowIsFast`.
