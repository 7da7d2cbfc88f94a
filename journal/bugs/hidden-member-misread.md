# A check reads a derived class's member in place of the base's
Kind: verdict. State: open.

**Found by** a model tester, as a lead of the proofs' cases.

**How it showed.** `Boss::hp` hides `Unit::hp`. Through a `Unit*`, the game writes the base's, and a check passes on the other.

**Cause.** An object is read as its own class, whatever leads to it.

**Fix.** None was tried. Reading the base's would change what a check means that is right today.

**Test.** `test_a_pointer_to_a_base_leads_to_the_bases_member` in `tests/e2e/checks/test_silent_passes.py`, expected to fail.
