# A server that was built again differed at step 0 from its mark of 0.2.0
Kind: wrong answer. State: fixed.

**Found by** a model tester of [the fix](names-not-bound-as-by-the-loader.md) that caused it.

**How it showed.** An unchanged server with two libraries "Differs" at step 0. So did any with two modules.

**Cause.** There were two. A module's handle is the address of its row in a table, whose rows had grown.
And 0.2.0 ran the libraries' constructors in the order of the link, and the loader runs them the other way round.

**Fix.** A row has its old size. The other difference is true, and stays: the test's server computes 21 by itself and with this release, and 0.2.0 recorded 12.
To give a patch the old order would judge a program that does not exist. Constructors whose order leaves no trace in the state, but for addresses, make no difference. The mark itself re-runs as it did.

**Cost.** Such a field needs `--ignore`, or a new mark.

**Test.** `tests/e2e/servers/test_module_loading.py::test_a_mark_of_0_2_0_differs_only_by_the_order_of_its_libraries`, seen to fail without the fix.
