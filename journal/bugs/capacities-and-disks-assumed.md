# Verdicts ignore capacities, and assume that disks work
Kind: verdict. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A patch that reserves more is `equivalent`, though the game acts on that capacity after the window. A cure that needs a file to be made is proved.

**Cause.** Containers are compared by their values. A play's disk always has room, and its locks are free.

**Why there is no fix.** Nothing was built for either. This is the argument.

- A game that reads the capacity after the window, and one that never does, have the same values and messages in every recorded step. "Equivalent" is true of those steps in both, and a verdict claims no later one: a patch that first acts in step 500 passes a window that ends in step 100 too.
  To doubt both would refuse every patch that reserves, or that grows a container in another way.
- To doubt only a game whose code reads a capacity needs those reads. Inlined, `capacity()` is a subtraction of two members, which `push_back` does as well. And a hash table's order is read by every loop over it.
- A play with a full disk would fail the wrong patch, but also the true fix of "the score is not saved", which saves it. Only the author knows whether a check must hold when the disk fails. So that play would make true fixes `inconclusive` that are proved today.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_verdicts.py`: `test_nor_is_one_whose_new_capacity_matters_after_the_window`. Expected to fail, in `tests/e2e/checks/test_open_proofs.py`: `test_nor_one_that_fails_when_its_disk_does`.
