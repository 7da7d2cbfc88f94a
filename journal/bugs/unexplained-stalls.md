# Some stalls in fleet runs were never explained
Kind: hang. State: open.

**Found by** a model, in fleet runs.

**How it showed.** Two of 1,000 machines' load drivers stopped answering, one heavy re-run took 17 s, and two of seven backlogs of
presses passed 5 s.

**Cause.** Not known. The runs left no trace of it.

**Fix.** Not reproduced: that needs the fleet. Two ways to stall without a word have been closed since, [a refused
thread](task-limit-deadlock.md) and [stalled disks](slow-holders-stall-f8.md), but nothing shows that either was the cause. On one busy computer, three runs with a burst of 400 presses,
paused gateways and two destroyed machines answered each of 2,404 presses within 0.2 s.

**Cost.** None.

**Test.** None, since no trigger is known.
