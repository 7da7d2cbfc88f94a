# `--send-unsent` exited 0 with a crash mark unsent
Kind: loss. State: fixed.

**Found by** two model testers, who retired machines as the manual says.

**How it showed.** After a new `init`, with a token of another name, or with another HOME or none, the command printed nothing and exited 0. The file went with the machine.

**Cause.** It looked only at one folder, and passed over other writers' files in silence. An empty HOME made that folder relative to the server's working folder.

**Fix.** With no HOME, the user's own home is used. Each uplink notes the folder that it used under `/var/tmp`, so a sender with other settings finds it. The command names every session of another writer, or of another user whose notes it can read, and exits 3. Sending those unasked was rejected: they may belong to another studio's cluster. A container that shares the folder but not `/var/tmp` still needs the same setting `unsent`.

**Cost.** A machine that serves two clusters from one folder gets exit 3 until both have been sent.

**Test.** `tests/e2e/record/test_unsent.py::test_it_names_a_session_of_another_token_name_and_fails` and `test_it_finds_a_session_that_was_kept_under_another_home`, seen to fail without the fix. `Settings.AServiceWithNoHomeHasItsUsersFolders`.
