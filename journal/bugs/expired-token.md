# An expired token released a mark through a slow clock, and a fast clock locked a good token out
Kind: access. State: fixed.

**Found by** the audit, once. A model tester made both repeat.

**How it showed.** A gateway that was a day behind carried out a release for an expired token. One holder that was 100 days ahead failed a fifth of the re-runs.

**Cause.** Each server judged expiry by its own calendar.

**Fix.** A gateway that hears three machines takes the median of their calendars, and passes it to recorders and workers with each reply. A server that is over two minutes off then counts from that reading, on its steady clock. The highest clock, or a ratchet, would let one fast machine lock everyone out. Treating one holder's denial as its own failure was rejected, since it would let a revoked token shop around. A recorder that hears no gateway takes the median of its own calendar and a few others'. They give their own calendars, since times that were themselves agreed would keep an error going after its clocks were set. Still open: a server that has heard no other since it started has only its own clock, and cannot know.

**Cost.** None. Gateways must be upgraded before it takes effect.

**Test.** `tests/e2e/cluster/test_clocks.py`, whose first three tests were seen to fail without the fix. The last was then expected to fail.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: it judges each change's token by the keepers' clocks, and recorders remember its time. The test is now `test_a_slow_recorder_that_restarts_alone_refuses_an_expired_token`.
