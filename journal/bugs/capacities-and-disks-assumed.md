# Verdicts ignore capacities, and assume that disks work
Kind: verdict. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A patch that reserves more is `equivalent`, though the game acts on that capacity after the window. A cure that needs a file to be made is proved.

**Cause.** Containers are compared by their values. A play's disk always has room, and its locks are free.

**Fix.** None was tried in this round. To compare capacities would make most harmless patches differ.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_verdicts.py`: `test_nor_is_one_whose_new_capacity_matters_after_the_window`. Expected to fail, in `tests/e2e/checks/test_open_proofs.py`: `test_nor_one_that_fails_when_its_disk_does`.
