# One key that is an object hides the order of a table's other keys
Kind: wrong answers. State: open.

**Found by** a model tester, as script-order-beside-object-key.

**How it showed.** "Equivalent" for an edit to a script's set-up that filled three numbered keys in another order, in a table that also had a table as a key. `pairs` gave them in another order in live rooms.

**Cause.** In `compare_orders`, one key that is an object sets `goes_by_addresses`, and then only the table's sizes are compared.

**Fix.** None was tried, for lack of time.

**Test.** `tests/e2e/patch/test_scripts.py::test_a_key_that_is_an_object_does_not_hide_the_order_of_numbered_ones`, which is expected to fail.
