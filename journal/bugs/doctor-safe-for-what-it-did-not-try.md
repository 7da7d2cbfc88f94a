# The doctor said `safe` for a step that leaves a gap, and for a config that it had not tried
Kind: promise. State: fixed.

**Found by** a model tester, as two leads.

**How it showed.** A step that reads over 48 MiB was `safe`, though a room cannot log it. With `--like`, `--seed` and `--game-config` were ignored without a word.

**Cause.** The doctor's live run has no limit on its readings, and `--like` replaced both settings.

**Fix.** Such a step is the warning `large_read`, which makes the verdict `inconclusive`. The two flags are refused beside `--like`.

**Cost.** A script that gave those flags with `--like` must leave them out.

**Test.** The last two tests of `tests/e2e/record/test_doctor_and_rooms.py`, seen to fail without the fix.
