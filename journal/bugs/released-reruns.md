# A released mark re-ran from a holder that had missed its release, and a held one was refused
Kind: access. State: fixed.

**Found by** a model tester.

**How it showed.** A holder was cut off during a release, and was later the only machine up: the mark re-ran, with a warning. And with three other machines and the gateway down, a mark whose three holders had restarted was refused.

**Cause.** One holder's word was enough however many were silent, and that of restarted holders never was.

**Fix.** A release that misses a holder used to be offered to six machines. It is now acknowledged only once six have it, or a majority of a smaller cluster. So a look-up knows how many silent machines could hide one, and opens the mark, on one sure holder or any three, only if fewer are. Otherwise it refuses, with the command that plays the steps. The simulation's referee has lost its excuse for a mark that opens in doubt. Still open: three holders that all missed a release vouch for the mark with no survey, and a running gateway that is cut off from all who know goes on showing it. Those holders have seen exactly what they would if the others had merely stopped, so to refuse would stop re-runs in any partition. It is left, since it is no serious hole: the reader has a valid token, the re-run is exact, and the same steps open by their session. A release of e554561 that missed a holder may be on only three machines. It is exposed as it was then, until a gateway has told that holder.

**Cost.** With no gateway that knows the mark, one that lacks a holder is refused while six machines are silent, or most of a smaller cluster.

**Test.** `GatewayTest.AReleaseIsNotUndoneByNewGateways…` and `AMarkOpensFromItsRestartedHolders…`. Then expected to fail: `tests/e2e/cluster/test_releases.py::test_a_released_mark_does_not_rerun_though_all_its_holders_were_cut_off`.

**Later.** [The ledger](../changes-in-the-ledger.md) settled the rest: a re-run asks it, or goes on and says that it could not. The test is now `test_holders_that_missed_a_release_say_that_there_may_be_one`.
