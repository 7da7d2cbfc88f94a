# A mark whose copies were all destroyed before a gateway started is not listed as lost
Kind: verdict. State: open.

**Found by** reading the manual.

**How it showed.** Such a mark is said not to exist. And a press that was never saved can be listed as `lost` or `unreachable`.

**Cause.** Recorders have all durable state. With three disks gone, nothing names the mark. A first copy cannot know whether the third will come.

**Fix.** Not tried. The first takes a list of marks on further machines, which only moves the limit. For the second, to hide a mark until it is known to be saved would hide saved marks whose other holders are silent, which is worse.

**Cost.** None.

**Test.** Expected to fail: `tests/e2e/test_lists.py::test_a_mark_that_lost_every_disk_is_listed_as_lost_by_a_new_gateway`.
