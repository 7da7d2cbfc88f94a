# No uplink could start again for a folder whose name is not UTF-8
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** After one press and one death of the uplink, each new one exited with "a spooled mark cannot be read".

**Cause.** The file's path served as the holder's address, which is stored in a protobuf string.

**Fix.** The address is the path's printable form. The other texts that reach the spool already pass through `valid_utf8`.

**Cost.** An answer's holder shows such bytes as escapes.

**Test.** `tests/e2e/record/test_folder_recordings.py::test_a_folder_whose_name_is_not_utf8_outlives_its_uplink`, seen to fail without the fix.
