# A restarted uplink emptied a folder recording that it could not read, saved marks and all
Kind: loss. State: fixed.

**Found by** a model reader of the code. A model tester showed it with one read error.

**How it showed.** Four bytes of the file's header were changed and the uplink was killed. The next one cut the file to nothing, and its saved mark was gone. A read error in any entry's head did the same.

**Cause.** Any damage was taken for a first entry that the last uplink had not finished.

**Fix.** Each uplink writes the header and the session's entry again, which are the same bytes every time, and then reads the file. That mends a start that was cut or damaged. If the file still cannot be read, the request fails and nothing is cut. Moving the file aside was rejected, as a server that has changed its user may not.

**Cost.** None.

**Test.** `tests/e2e/record/test_folder_recordings.py::test_an_uplink_keeps_the_marks_of_a_file_whose_start_is_damaged`, seen to fail without the fix.
