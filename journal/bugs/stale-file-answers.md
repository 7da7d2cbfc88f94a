# A game got wrong answers about its files
Kind: promise. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** Within a step, `rmdir` failed again without being tried, `O_EXCL` succeeded twice, a new file did not exist, and a renamed one had its old size. A listing over several steps gave parts of names. `openat` failed once another process had renamed the folder.

**Cause.** Answers were reused by a version that goes by last names. An open file kept its first path. A listing's position was an offset in a listing that each step makes anew.

**Fix.** A room asks the machine again once the step has made, moved or removed anything, and logs an answer that differs under a digest of those changes. Old logs have no such readings, so they keep the old rule. This also cured a repeated `chdir` to an absolute path, which was skipped. An open file follows its renaming, an open folder is looked for again, and a listing goes on from its last name.

**Cost.** Games must be rebuilt. A session in which one of these mattered has a log of version 3, which older workers refuse.

**Test.** `tests/e2e/replay/test_file_calls.py::test_no_answer_is_from_before_the_games_own_change`, `test_a_folder_may_be_listed_over_many_steps` and `test_an_open_folder_may_be_renamed_from_outside`, seen to fail without the fix.
