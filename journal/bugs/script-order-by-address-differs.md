# A harmless edit to a script differs if the script goes by a table's order
Kind: verdict. State: partly fixed.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A script took `next` of a table whose keys are tables. A patch added a text that is never used. Its graft is `equivalent`, which was 0.2.0's answer, but it now "Differs" in step 1.

**Cause.** The verdict is [confirmed in the patch's own room](graft-is-not-confirmed.md). There the keys have other addresses, and so another order. A live room of the patch would differ too.

**Fix.** If the patch changes only scripts, and its own room differs or has unexplained bytes, the session is played once more from a swap in step 0, which keeps the recorded addresses.
That swap must give the values of the patch's own step 0, the same settings of the collector, and the same layout of each table. Only the order of a table that has an object for a key may differ. If this play bears the window out, the verdict stands, and a line of "Not compared" names the step that the addresses change.

**What failed.** The first fix compared only the order of tables whose keys were all numbers. A model tester then got "Equivalent" for real changes to set-up: a list with a hole, a table with one named field, and a stopped collector (script-set-up-change-called-equivalent).

**Not chosen.** Playing only from that swap. It would miss what a changed constructor or set-up function leaves behind the values, such as a capacity or a table's order.

**What stays.** A patch that edits such a script and also the C or C++ code still "Differs". So does one to a script that is first loaded after step 0, and one that gives a table another layout, as a new global function may.

**Cost.** An edit to a script that differs only before the window plays from step 0 twice.

**Test.** In `tests/e2e/patch/test_scripts.py`: `test_an_order_that_goes_by_addresses_does_not_make_any_edit_differ`, and those after it for what must still differ. `test_nor_one_that_comes_with_a_change_to_the_host` is expected to fail.
