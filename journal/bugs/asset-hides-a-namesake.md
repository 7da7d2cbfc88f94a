# A recorded server reads an asset in place of another file of its name
Kind: wrong answers. State: open.

**Found by** a model tester. After `chdir("maps/a")`, a server read the asset `game.cfg` and not that map's. It also read back the asset of a file that it had just written. By itself it reads the disk's.

**Cause.** An asset is found by its name alone, as in a library.

**Fix.** None. Many servers enter their data folder first, and name their assets from there, so the folder at the start says nothing. It would take a list of where each asset lies on the room's machine, and of the files that were written.

**Test.** `tests/e2e/servers/test_data_files.py::test_an_asset_does_not_hide_another_file_of_its_name`, which is expected to fail.
