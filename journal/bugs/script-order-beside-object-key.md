# One key that is an object hides the order of a table's other keys
Kind: wrong answers. State: fixed.

**Found by** a model tester, as script-order-beside-object-key.

**How it showed.** "Equivalent" for an edit to a script's set-up that filled three numbered keys in another order, in a table that also had a table as a key. `pairs` gave them in another order in live rooms.

**Cause.** In `compare_orders`, one key that is an object sets `goes_by_addresses`, and then only the table's sizes are compared.

**Fix.** The other keys' order is compared too. If it alone differs after set-up, the verdict is `inconclusive`.
To let the patch's own room decide, as for any other table, would say "Differs" of a harmless edit: a key that is an object can push another aside, by its address.

**Cost.** A harmless edit is `inconclusive` if its script goes by such a table's order, and the addresses have moved two of its other keys past each other.

**Test.** In `tests/e2e/patch/test_scripts.py`: `test_a_key_that_is_an_object_does_not_hide_the_order_of_numbered_ones`, seen to fail without the fix, and the test after it.
