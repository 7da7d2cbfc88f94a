# A true fix was inconclusive because "the game depends on where its code lies"
Kind: verdict. State: fixed.

**Found by** a model tester, with `strtok` on a literal, and with a step that takes 14 s.

**How it showed.** The control, which is the original at other addresses, did not fail as the original did.

**Cause.** The moved copy was one writable segment. And the two builds were waited for in turn, so the second had 20 s.

**Fix.** The pages before the copy's first writable segment are read-only. If one build hangs and the other took over half that
time, neither has departed. Constants that hold pointers are still writable in the copy.
Once the log preferred a stalled step's finished record, the original was no longer played in that step, and did not hang. It is
now always played on such a mark.

**Cost.** None.

**Test.** `tests/e2e/patch/test_stalled_steps.py`, seen to fail without the fix.
