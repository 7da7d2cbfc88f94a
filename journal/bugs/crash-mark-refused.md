# A crash got no mark when the shares had no room for it, though its id was logged
Kind: loss. State: fixed.

**Found by** the audit, once. A model tester then made it repeat at 72% of the shares.

**How it showed.** The room's log named a mark that never existed.

**Cause.** A refusal was final, though no tester was there to hear it and press again.

**Fix.** A refusal that may pass is no answer once the room's process has gone. The mark stays in the unsent folder, and a sender tries it every two minutes. The sender writes the file again when some of its marks get through, or each try would add a spare hold for those. The mark of a hang in a room that lives on stays refused, since waiting for it would keep `finish` from ever being true.

**Cost.** Refused crashes take space in the unsent folder, up to its limit, until marks are released.

**Test.** `Unsent.ACrashThatFindsTheSharesFullIsSavedOnceThereIsRoom`. `tests/e2e/record/test_unsent.py::test_a_crash_of_a_room_whose_token_is_refused_is_saved_with_the_next` was seen to fail without the fix.
