# No harmless patch got a verdict on a 0.2.0 mark of a server with a global's destructor
Kind: refusal. State: fixed.

**Found by** a model tester.

**How it showed.** With one global `std::string`, every rebuilt server was `inconclusive` at step 0, for `exit_handlers`.

**Cause.** Each handler keeps the address of `__dso_handle`. That moves when the runtime grows, and has no size, so nothing paired it.

**Fix.** It is known in each build as the runtime's word that points to itself.

**Cost.** None.

**Test.** `tests/e2e/servers/test_module_loading.py::test_a_mark_of_0_2_0_differs_only_by_the_order_of_its_libraries`, whose server has such a global, seen to fail without the fix.
