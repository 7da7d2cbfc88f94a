# A backup exited 0 without a mark whose holders had just returned
Kind: loss. State: fixed.

**Found by** `test_a_backup_owns_up_to_a_mark_that_only_silent_recorders_know`, which failed once under load.

**How it showed.** The backup had no marks, and exited 0.

**Cause.** It listed the marks while all three holders were silent. It then asked whether the silent could hide a mark, and by then one was back.

**Fix.** It asks before the list too.

**Cost.** One more call.

**Test.** `test_backup_races.py`, which holds the command between the two calls.
