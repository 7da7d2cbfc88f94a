# A take-over of a taken-over session lost what the first had written
Kind: loss. State: fixed.

**Found by** a model tester of [the fix](take-over-enters-live-folder.md) that caused it.

**How it showed.** The second room got the recorded room's files, not the first one's copies: an open database lacked a row, with no error. In a single take-over, a kept `DIR*` missed the game's changes, a link could not be removed, a copy had a new time, a shared lock did not stop the game's own writer, and a renamed working folder lost its files.

**Cause.** A path had one former file, whichever rooms lay between. The rest came from descriptors that stayed on an original, and from links that the kernel followed among the originals.

**Fix.** The folder of each earlier room that took over is a layer, and the latest that has a file shows it. A room lists what it removes in `tickrec-elsewhere/.tickrec-removed`, for the next. Each link in a path is followed through the layers. A folder is listed by its path, a copy keeps its time, and a file is copied before it is locked, or given to `fchmod`. A room that returns to an earlier one's folder gets a new folder inside it. A file's readers move to its copy before it or its folder is renamed. Only a plain file's copy may start empty, or truncating a folder would hide it. A rename of a folder over a recorded file, or the other way round, succeeded and hid it, as a model tester found. The target is now copied first, so the kernel refuses.

Four more were mended later:

- Two hard links got a copy each. A third link to the copy, named by the original's inode, was tried and undone: a write that truncates missed it, and the count of links went wrong. A copy now gets every name that its original has in the former folders, by a search of up to 100,000 names.
- A file that was open at the marked step was opened again by its path at its first use, which by then could lead to another file. A restored world now names its open files, with no reading, and each is opened before it loses its name. That needs a rebuilt game.
- `..` may mean what lies beside the new server's folder, or beside the old one's. To go by the old one's path was undone, as `absolute("../a")` then missed the game's own change. A file now keeps whichever of the two places it got first.
- The start folder and one that the game entered have one stand-in. They now stay apart if they have a name in common.

Namesakes that are made after the take-over [stay apart too](new-namesakes-become-one-file.md). A whole path that leaves the new folder by `..`, as `canonical` makes one, now means what the relative one does. A folder above the start still has two places, and its listing has the new files of both.

**Cost.** A take-over needs the folders of the rooms before it. Each part of a path takes a few system calls.

**Test.** `test_a_second_take_over_finds_the_files_as_the_first_left_them` and the cases from `listing` to `moved`, `rotated`, `over_folder`, `renamed_folder` and `other_kind` of `test_its_copies_are_whole`, in `tests/e2e/replay/test_take_over_files.py`. Each was seen to fail without the fix, for at least one kind of path. So were `listing_above` and `listing_whole` of `test_a_copy_is_the_same_file_by_every_name`.
