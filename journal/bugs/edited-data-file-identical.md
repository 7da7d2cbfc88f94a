# An edit to a file that a server reads was "No difference"
Kind: wrong answers. State: fixed, as far as a patch is one file.

**Found by** a model reviewer, with Godot.

**How it showed.** After `damage 10` became `damage 9999` in a file that the server reads, `rerun --build` said "No difference" and `batch` passed. Nothing said that the file was not read. `--tickrec-assets` was accepted with `--server`, and dropped.

**Cause.** A patch gets its files from the recording. And `tickrec-cc` took its own options out before it noted a server's link for `tickrec-link`.

**Fix.** A report on a patch names the files that came from the recording, and those that the room did not find. A batch's pass and the web page say so too.

The link of a server, or of any of its libraries and modules, notes its assets. `tickrec-link` reads them, and links again if one is edited, new or gone.
To copy them in at the first link was dropped: `make` does not know that the program depends on them, so an edit would again have gone untried, and a recorded server would have read an older file than a plain one.
To compare the recorded bytes with the file on the user's disk was dropped too. A relative path names nothing on another machine, and the verdict would have depended on the working folder.

**What stays.** A file is an asset only by the very path that the server opens. A verdict that plays no earlier step names only the files of set-up and of the window. For a server it says that there may be more.

**Cost.** A patch fetches set-up's readings, even if it differs in the window.

**Test.** `tests/e2e/servers/test_data_files.py`. They were seen to fail without the fix.
