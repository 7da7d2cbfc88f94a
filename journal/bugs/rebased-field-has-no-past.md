# A new field of a rebased mark lacks what earlier steps would have put in it
Kind: wrong answer. State: partly fixed.

**Found by** a model tester (`rebased-field-has-no-past`). Another model wrote its test.

**How it showed.** A fix needed each enemy's `max_health`. After a rebase onto a build with that field, every enemy had the first one's value. The true fix was `proved` on the old mark and `still_fails` on the new.

**Cause.** Conversion gives a new field one first value. The steps that would have set it are before the window, and are not played.

**Fix.** If [the build's own world](../own-world-in-a-rebase.md) has another value in a new field, and has the bug, the new mark is made from that.

**What is left.** If the start is gone, or the build's own play misses the bug, the new build has never played the past that led to it. The field then has its first value. In the second case the report names it.

**Cost.** A rebase plays the session from step 0, where that is kept.

**Test.** `test_a_fix_that_needs_a_new_field_passes_on_the_rebased_mark` in `tests/e2e/patch/test_rebased_guesses.py`. `test_nor_does_it_need_the_sessions_start` is expected to fail.
