# The doctor blamed the game for a call that its container forbids
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** Under `packaging/seccomp.json` it called the manual's own game unsafe (seccomp-profile-fails-doctor).

**Cause.** It read the game's memory with `process_vm_readv`, and filed every error as the game's crash.

**Fix.** It reads `/proc/PID/mem`, so the profile stays as narrow as it was. An error of the system, or a process that is killed from outside, ends it with exit 2.

**Cost.** None.

**Test.** `test_it_works_in_a_rooms_container_and_blames_no_game_for_its_own_trouble` in `test_doctor.py`.
