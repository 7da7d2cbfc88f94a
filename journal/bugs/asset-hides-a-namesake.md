# A recorded server read an asset in place of another file of its name
Kind: wrong answers. State: partly fixed.

**Found by** a model tester. After `chdir("maps/a")`, a server read the asset `game.cfg` and not that map's. It also read back the asset of a file that it had just written. By itself it reads the disk's.

**Cause.** An asset is found by its name alone, as in a library.

**Fix.** Many servers enter their data folder first, and name their assets from there, so the folder alone says nothing. The bytes do. If the server has left its first folder, or the file has changed since its start, the live room compares the file with the asset.
One with other bytes is then opened and recorded as any file is. The log says where that was so, and a re-run or a patch gets the asset everywhere else.

A list in the world of the names that were written was not built: it says nothing of folders, and a patch that adds assets would have another world.

**Cost.** Two `stat` calls for each use of an asset's name. A server that has left its first folder reads each asset's file once more.

**What is left.** A take-over always gets its assets, which may be a patch's. So does a patch that writes the file, or enters the folder, where the room did not.

**Test.** In `tests/e2e/servers/test_data_files.py`: `test_an_asset_does_not_hide_another_file_of_its_name`, which was an expected failure, and the two after it.
