# A changed file that the room read by another name was not tried
Kind: wrong answers. State: fixed.

**Found by** a model tester, before any release had `--file`.

**How it showed.** A room read `link.cfg`, which leads to `data/damage.cfg`. With that file edited, `--file data` said `identical`. So it did for a linked folder, and for one that had been moved.

**Cause.** Files were fitted by their paths alone.

**Fix.** A link's target, and any path with the same device, inode, size and time, count as the same file. A report also says how many of a folder's files the room never used.
No recording shows a hard link's other name. So a folder with unused files gives no pass and no proof, if the room used a hard link that is none of the given files. The advice names the link.

**Test.** `test_and_by_whatever_name` in `tests/e2e/servers/test_changed_files.py`. `test_or_by_a_hard_link_alone` was an expected failure until that last part.
