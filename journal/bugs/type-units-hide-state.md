# `-fdebug-types-section` hid fields
Kind: verdict. State: partly fixed.

**Found by** a model tester.

**How it showed.** With that option g++ builds were "Equivalent" though a field differed.

**Cause.** The reader of types took a type unit's stub for an empty struct.

**Fix.** `tickrec-cc` and `tickrec::ingame` turn the option off.

**Cost.** Debug information is larger for those who used it. A build that already has type units is still misread.

**Test.** `test_type_units_hide_no_value` in `tests/e2e/patch/test_uncompared_state.py`, seen to fail without the fix.
