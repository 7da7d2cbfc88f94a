# A session that a patch had taken over could not be rebased
Kind: wrong refusal. State: fixed.

**Found by** a model tester (`patched-take-over-cannot-rebase`).

**How it showed.** The world pointed to a function that the take-over's patch had changed. `rebase` said that the new build renames or removes it.

**Cause.** A grafted build has such a function twice: where it is, and as a jump where it was. They were taken for two namesakes, of which the new build had only one.

**Fix.** The two count as one.

**Cost.** None.

**Test.** `test_a_session_that_a_patch_took_over_is_rebased` in `tests/e2e/patch/test_rebased_guesses.py`.
