# A drain gave up on unmarked history, and then said "safe to stop"
Kind: loss. State: fixed.

**Found by** a model tester, by reading the code. It was then shown with the real servers in simulated time.

**How it showed.** A recorder could reach gateways but no other recorder. Its drain ended as safe, with a session and a screenshot that only it had. History was also left behind if no recorder could take it just then, or if the draining one was silent for a few seconds.

**Cause.** A drain used the jobs that copy lost history, which are only a best effort: each ended after eight orders, or as soon as no order could be planned.

**Fix.** While a recorder drains, a job ends only when its steps have their copies or were evicted, and its frames and screenshots have moved. A recorder that has been silent for its 20 s of grace is still not waited for, or a dead machine could not be drained.

**Cost.** A drain that cannot move some history waits, and shows "sessions: 1", as it does for a mark.

**Test.** `src/gateway/drained_history_test.cpp`. Four of its five were seen to fail without the fix, and the fifth guards the drain of a dead machine.
