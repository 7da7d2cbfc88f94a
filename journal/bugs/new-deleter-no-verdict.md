# A patch that dropped a shared_ptr's deleter got no verdict
Kind: verdict. State: fixed.

**Found by** a model tester, who tried to break [the comparison of views and deleters](container-state-not-compared.md), which caused it.

**How it showed.** `shared_ptr<T>(p, free)` made `make_shared<T>()` was inconclusive, as "made for another class".

**Cause.** A deleter in only one world was always a doubt.

**Fix.** If the other build has no such deleter at all, it counts once it affects other state, as a field that only one build has does. Otherwise it is still a
doubt, which now says that it is another deleter.

**Cost.** None.

**Test.** `tests/e2e/patch/test_undeclared_state.py::test_a_deleter_that_only_one_build_has_is_no_obstacle`, seen to fail without the fix.
