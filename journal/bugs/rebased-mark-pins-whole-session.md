# A rebased mark held its whole session, however large
Kind: regression, never released. State: fixed.

**Found by** a model tester (`rebased-mark-pins-whole-session`).

**How it showed.** A session had 45 MB of inputs. Its rebase took 137 MB of the marks' share in place of 2 MB.

**Cause.** A rebased mark [keeps its start](rebase-keeps-latent-cause.md), and a cluster holds that with the mark.

**Fix.** The start is left out if it takes over 16 MiB, and the report says so.

**Cost.** A fix for a cause before the window fails on such a mark.

**Test.** `test_a_large_start_is_left_out` in `tests/e2e/patch/test_rebased_guesses.py`.
