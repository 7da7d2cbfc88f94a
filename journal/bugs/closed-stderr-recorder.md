# A recorder that starts with descriptor 2 closed logs into its own data
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Started with `2>&-`, it wrote its log into the file `identity`.

**Cause.** The first file that it opened became descriptor 2.

**Fix.** `main` fills descriptors 0 to 2 with /dev/null, for every command. Input and output are opened the wrong way round, so a
command whose output is closed still fails.

**Cost.** None.

**Test.** `tests/e2e/install/test_server_start.py::test_a_recorder_with_closed_descriptors_logs_into_none_of_its_files`, seen to fail
without the fix.
