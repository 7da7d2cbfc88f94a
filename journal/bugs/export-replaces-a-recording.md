# `export -o` and `batch --junit` replaced a recording, or the only copy of a released mark
Kind: loss. State: fixed.

**Found by** a model tester, from reports about other tools.

**How it showed.** `export FILE -o FILE` left one of the file's marks. `-o` with the name of a released mark's export destroyed it without a word.

**Cause.** Neither looked at what was there.

**Fix.** `export` replaces an archive only if that is an export whose every hold is still in the cluster, or in its recording in the folder that is being read. `batch --junit` replaces none. The first attempt allowed only an export of the same mark. That broke scripts which export one held mark after another to one name, and which lose nothing.

**Cost.** One more look-up when the name is taken. A script that reuses a name for released marks must remove the file first, as the audit now does.

**Test.** `tests/e2e/replay/test_output_files.py`, whose tests of a recording and of an earlier export were seen to fail without the fix.
