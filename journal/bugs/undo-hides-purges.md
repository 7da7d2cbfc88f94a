# An undo by filter exited 0 though some of its marks were purged
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** The gateway had restarted since the purge.

**Cause.** Only a gateway's memory has a purged mark's fields, so no filter matched it.

**Fix.** The command counts the purges of the last ten minutes of which only the id is known, says that they may match, and exits 3.

**Cost.** In those minutes it may exit 3 for a purge that would not have matched.

**Test.** `tests/e2e/cluster/test_bin.py::test_an_undo_owns_up_to_purges_though_the_gateway_has_restarted`.
