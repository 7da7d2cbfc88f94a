# The routes of a mark and a session lack `drops`
Kind: promise. State: open.

**Found by** a model tester.

**How it showed.** `show --json` has the field, and the manual says that it prints what its route does.

**Cause.** The command fetches the reports from recorders itself.

**Fix.** None has been tried. The timeline routes have the drops.

**Test.** `tests/e2e/cluster/test_api.py::test_a_route_has_every_field_of_show`, expected to fail.
