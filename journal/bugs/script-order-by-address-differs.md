# A harmless edit to a script differs if the script goes by a table's order
Kind: verdict. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A script took `next` of a table whose keys are tables. A patch added a text that is never used. Its graft is `equivalent`, which was 0.2.0's answer, but it now "Differs" in step 1.

**Cause.** The verdict is [confirmed in the patch's own room](graft-is-not-confirmed.md). There the keys have other addresses, and so another order. A live room of the patch would differ too.

**Fix.** None is known: it is [an order by address](unmeant-differences.md). `--from` with the window's first step gives the old answer.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_verdicts.py`: `test_nor_is_a_scripts_order_that_goes_by_addresses`.
