# One frozen holder made each re-run take 60 s
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** A room's link went down just after F8, so its mark named a shortcut that no holder had. One holder then froze.

**Cause.** The other holders said that they lacked it, and the fetch waited out the frozen one's timeouts.

**Fix.** The objects of a shortcut that no hold keeps are optional. Once a holder lacks one and nothing has come for a second, the re-run starts from the base. A first try gave such a shortcut a second of patience. That made old marks wait even when every holder had answered, which `OpeningTest.OnlyANewMarkWaitsForItsShortcut` caught.

**Cost.** A waypoint whose only holder takes over a second is passed over.

**Test.** `FetcherTest.AFrozenHolderIsNotWaitedOutForWhatIsOptional`.
