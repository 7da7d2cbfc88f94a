# A server's mark could not be rebased without its start
Kind: promise. State: fixed.

**Found by** a model tester, with the case server-rebase-needs-start.

**How it showed.** Exit 5, with "may be a tagged, unaligned or integer pointer to start_main_thread".

**Cause.** The conversion knew nothing of threads' stacks, and left their return addresses as they were.

**Fix.** A place inside a function that keeps its length and its frame follows that function. The variables of waiting frames lead to what is converted, as globals do (`parked_calls.cpp`).

**Cost.** It is still refused if the build reshapes a function in which a thread waits, or the type of a variable there. The report names that.

**Test.** `test_a_mark_with_no_start_is_rebased` in `tests/e2e/servers/test_frames_and_rebases.py`.
