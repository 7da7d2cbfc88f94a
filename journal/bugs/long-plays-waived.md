# A proof had no long play that tested anything
Kind: wrong answers. State: partly fixed.

**Found by** a model tester.

**How it showed.** "Fixed" for a patch that puts the bug off. Both builds crashed at a repeated reply, or the game dropped repeated inputs (stamped-inputs-idle-long-plays).

**Cause.** A play that said nothing counted as passed.

**Fix.** One long play must be tested through two laps. If both builds stop at a repeated event, it is played again without that. If the game ignores a second lap of inputs, `input_stamps.cpp` renews the numbers in them that only ever went up, so that the laps are truly played.

**What failed.** Being `inconclusive` whenever the game ignores repeats mended the case, but refused true fixes too.

**What stays.** A stamp that is a varint, is packed in bits or is encrypted is not found.

**Cost.** Fewer proofs.

**Test.** `tests/e2e/checks/test_obligations.py`. What stays has an expected failure in `tests/e2e/checks/test_open_luck.py`.
