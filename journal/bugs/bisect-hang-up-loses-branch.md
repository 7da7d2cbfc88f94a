# `bisect` left the checkout detached when its terminal closed
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** The checkout stayed at the oldest commit (bisect-hang-up-loses-branch).

**Cause.** A hang-up brings two SIGHUPs, and any second signal ended the command at once.

**Fix.** Only a second Ctrl-C does that now. For that and for a kill, a forked child waits on a pipe and puts the work tree back when it closes.

**Cost.** One idle process. After a kill, the build that was running goes on.

**Test.** `test_a_hang_up_that_comes_twice_puts_the_branch_back` and `test_a_kill_puts_the_branch_back` in `tests/e2e/patch/test_bisect.py`.
