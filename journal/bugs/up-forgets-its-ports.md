# `tickrec up` forgot its ports, so a folder and its copy could swap them
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools, by reading the code.

**How it showed.** A cluster that had been started with `--port`, or beside another, came back at 7400. Running rooms go on calling the old ports. If a copy of the folder had those, its key was the same, and it would take their marks.

**Cause.** Each start took the first free ports.

**Fix.** A start takes the ports that the folder's `server.toml` names, if they are free. A new copy that is started while its original is down still takes the original's place, since that is also how a folder is moved or restored.

**Cost.** None.

**Test.** `tests/e2e/install/test_local_cluster.py::test_a_folder_and_its_copy_keep_their_own_ports`, seen to fail without the fix.
