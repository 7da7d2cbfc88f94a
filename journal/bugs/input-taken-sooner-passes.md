# A server's patch passed though it took an input sooner, before the window
Kind: wrong answers. State: fixed. It came with the induction, and was in no release.

**Found by** a model, which switched each condition of the induction off and wrote a test for one that had none.

**How it showed.** "Identical" for a patch that took an input in step 200 which the live room had put in step 20 and taken in step 250.

**Cause.** The induction rightly ended in step 200. But the pair that plays on from there is a new process, whose queue lacks that input, so the patch's early call found nothing.
Only the pairs that compare values in each interval doubted another order of calls. The old test left other dead words from step 1, and so never met this pair.

**Fix.** That pair doubts another order too. The steps are then played again in one process.

**Test.** `tests/e2e/servers/test_split_servers.py::test_nor_take_an_input_sooner_that_an_earlier_interval_has_put[by_hashes]`, which was seen to fail without the fix.
