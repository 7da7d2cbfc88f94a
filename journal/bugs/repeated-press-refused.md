# A press that was sent again was refused, though its mark was held
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** After 1,100 other presses, on full shares, the answer was `share_full`.

**Cause.** The room remembers only its last 1,024 presses. The uplink then asked for a new hold.

**Fix.** The spool keeps the answers of about the last 100,000 saved presses. A new hold is still tried first, so that a released mark is not called saved. If that is refused for another reason, the earlier answer is given.

**Cost.** About 120 bytes of the spool for each press.

**Test.** `Marks.APressThatIsSentAgainIsStillSavedOnceTheShareIsFull`, seen to fail without the fix.
