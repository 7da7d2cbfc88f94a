# A difference or a crash that only the hand-over caused was put down to the patch
Kind: verdict. State: fixed.

**Found by** a model, while fixing [a retyped pointer](retyped-pointer-keeps-address.md).

**How it showed.** A patch reserves room in a vector in step 5, and relies on that later. It was said to crash, or to differ, in the first step after the hand-over.

**Cause.** Two worlds can be equal in all that is compared, and still not stand in for each other: in a capacity, in what a `void*` leads to, in how a library
stores a value. "No difference" was tested from step 0, but a departure only if the hand-over had listed a guess.

**Fix.** The test of guesses is now made of every departure. The patch plays from step 0, and must first depart in the same step. If it departs before the window,
or the mark is late, a new room is handed over half way through steps in which the builds agree, and must go on agreeing. With no listed guess, only a clear failure
of that test counts. A proof that plays from step 0 itself makes it only after a crash, and `--afresh` asks for another past than the test has.
It is open on a late mark, for what a room's first minute does not need. Only playing the whole session shows that, and `--from 0` does.

**Cost.** A difference now takes about as long as "No difference": up to one play of the session by both builds, for a mark in its first 20 minutes. On a busy computer,
`bench/reruns/run` has `rerun --build` at 3.3 s for the reference room, 3.6 s for Ashfall and 21 s for Brawl. Just before, they were 1.3, 1.0 and 3.7 s. Those are medians of three.

**Test.** `tests/e2e/patch/test_holders.py::test_what_a_world_of_the_patchs_own_does_not_show_is_not_reported`, seen to fail without the fix. The test after it is expected to fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). The answer that was left is true of what is stored, and its test now asserts it.
