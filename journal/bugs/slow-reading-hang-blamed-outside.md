# A hang that reads only now and then was blamed on the outside
Kind: verdict. State: fixed.

**Found by** a model tester, as the rest of reading-hang-blamed-outside.

**How it showed.** An endless loop read something every six seconds or more. On a faster machine its mark re-ran as "Identical ... the cause lies outside the game".

**Cause.** A running step's record counted as whole after five quiet seconds. The re-run asked for the next reading, which was taken for proof that it had passed the hang.

**Fix.** That is proof only if the re-run got there at once. If its step took a second or more, the verdict is `inconclusive`. To call every running step's record cut short was rejected: a room that something outside holds up would lose its true verdict. This mends stored marks too.

**Cost.** A step that is slow by itself, is then held up from outside, and then reads, is `inconclusive` too.

**Test.** `test_stalls.py::test_nor_is_one_that_reads_now_and_then`.
