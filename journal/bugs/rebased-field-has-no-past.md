# A new field of a rebased mark lacks what earlier steps would have put in it
Kind: wrong answer. State: open.

**Found by** a model tester (`rebased-field-has-no-past`). Another model wrote its test.

**How it showed.** A fix needed each enemy's `max_health`. After a rebase onto a build with that field, every enemy had the first one's value. The true fix was `proved` on the old mark and `still_fails` on the new.

**Cause.** Conversion gives a new field one first value. The steps that would have set it are before the window, and are not played.

**Fix.** None was tried. The first try would be to prefer the new build's own play from step 0, where the start is kept and that play meets the bug.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_rebases.py`: `test_a_fix_that_needs_a_new_field_passes_on_the_rebased_mark`.
