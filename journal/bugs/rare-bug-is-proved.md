# A patch that only makes a bug rare, or puts it far off, is proved
Kind: verdict. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** `prove` said "Fixed" for a misfire of one in 100 million, and for a cure that stops after 1,000 hits.

**Cause.** No play reaches the failure.

**Fix.** [Several were tried](../excluding-luck.md). Some wrong patch passes any finite set of plays: take a true fix, count its uses in all of them, and let it stop working after one more. It plays exactly as the true fix does, so a proof must pass both or neither.

**Test.** Expected to fail, in `tests/e2e/checks/test_open_proofs.py`: `test_a_patch_that_cures_the_bug_only_for_so_many_hits_is_not_proved`, `test_nor_is_one_that_makes_the_bug_far_rarer`.
