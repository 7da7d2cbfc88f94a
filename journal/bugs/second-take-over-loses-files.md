# A take-over of a taken-over session lost what the first had written
Kind: loss. State: partly fixed.

**Found by** a model tester of [the fix](take-over-enters-live-folder.md) that caused it.

**How it showed.** The second room got the recorded room's files, not the first one's copies: an open database lacked a row, with no error. In a single take-over, a kept `DIR*` missed the game's changes, a link could not be removed, a copy had a new time, a shared lock did not stop the game's own writer, and a renamed working folder lost its files.

**Cause.** A path had one former file, whichever rooms lay between. The rest came from descriptors that stayed on an original, and from links that the kernel followed among the originals.

**Fix.** The folder of each earlier room that took over is a layer, and the latest that has a file shows it. A room lists what it removes in `tickrec-elsewhere/.tickrec-removed`, for the next. Each link in a path is followed through the layers. A folder is listed by its path, a copy keeps its time, and a file is copied before it is locked, or given to `fchmod`. A room that returns to an earlier one's folder gets a new folder inside it. A file's readers move to its copy before it or its folder is renamed. Only a plain file's copy may start empty, or truncating a folder would hide it. A rename of a folder over a recorded file, or the other way round, succeeded and hid it, as a model tester found. The target is now copied first, so the kernel refuses.

Still open. Cures for the first and fourth were tried and undone. The others were only reasoned about:

- Two hard links get a copy each. A third link to the copy, named by the original's inode, cured a change in place. But a write that truncates, and a second take-over, still missed the other name, and the count of links went wrong where it is right today.
- A file that was open at the marked step is opened again by its path, when it is first used. By then that may lead to another file, or to none. For the runtime to use each open file before a rename would add readings that older marks lack, and their patches would get no verdict.
- `..` may mean what lies beside the new server's folder, or beside the old one's, so its copy goes by the new one's path. To go by the old one's cured a file that was there, but not a new one, and `absolute("../a")` then no longer found the game's own change. `canonical` joins such a path to the new folder's, and then finds nothing there.
- The start folder and one that the game entered have one stand-in, as the manual says, so namesakes in the two share a copy.

**Cost.** A take-over needs the folders of the rooms before it. Each part of a path takes a few system calls.

**Test.** `test_a_second_take_over_finds_the_files_as_the_first_left_them` and the cases from `listing` to `moved`, `rotated`, `over_folder`, `renamed_folder` and `other_kind` of `test_its_copies_are_whole`, in `tests/e2e/replay/test_take_over_files.py`. Each was seen to fail without the fix, for at least one kind of path. `test_a_copy_is_the_same_file_by_every_name` is expected to fail.
