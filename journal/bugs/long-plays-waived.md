# A proof had no long play that tested anything
Kind: wrong answers. State: partly fixed.

**Found by** a model tester.

**How it showed.** "Fixed" for a patch that puts the bug off. Both builds crashed at a repeated reply, or the game dropped repeated inputs (stamped-inputs-idle-long-plays).

**Cause.** A play that said nothing counted as passed.

**Fix.** One long play must be tested through two laps. If both builds stop at a repeated event, it is played again without that. The game that drops repeated inputs is open. Asking the original whether it ignores them mended the case, but made a true fix in the suite `inconclusive`, and was taken out.

**Cost.** Fewer proofs.

**Test.** `tests/e2e/checks/test_obligations.py`.
