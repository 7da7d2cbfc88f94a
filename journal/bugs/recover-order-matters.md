# An edit of one field made a backup's other fields seem newer
Kind: lost data. State: fixed.

**Found by** a model tester (recover-order-matters).

**How it showed.** One backup had a newer owner, and another a newer status. If the first was recovered first, the status stayed old, and the next backup overwrote the only copy of the new one.

**Cause.** `recover` restored all of a mark's fields by one edit, with the time of the newest.

**Fix.** It makes one edit for each time. The link to a duplicate's original goes last, since a status can clear it.

**Cost.** Two more calls to a gateway for each further time. A run that is cut short may have restored only some of a mark's fields, and the next does the rest.

**Test.** `test_an_edit_of_one_field_makes_no_other_newer` in `tests/e2e/cluster/test_backup.py`. The one after it guards the order.
