# The sandbox did not limit a build's threads or its memory files
Kind: access. State: fixed.

**Found by** a model tester, by reading the code.

**How it showed.** A stored build could start threads until the machine had none, and write gigabytes to each file that it
inherits.

**Cause.** Nothing counted threads, and the limit on files was that on addresses.

**Fix.** `RLIMIT_NPROC` counts all of a user's threads and none of root's, so seccomp asks the parent about each new one, and it
allows 256. The library is passed read-only, and the two world files can each be as large as a world. Where a container already
has a seccomp supervisor, threads cannot be counted.

**Cost.** One more thread and three descriptors for each player.

**Test.** `tests/e2e/replay/test_sandbox_limits.py`, seen to fail without the fix.
