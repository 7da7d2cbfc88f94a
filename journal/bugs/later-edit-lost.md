# A later edit, or the undo of a drain, lost to an earlier one made through another gateway
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** `edit --status fixed` and then `--status open` both succeeded, and the mark stayed `fixed`: 121 of 400 pairs by the API, with no fault.

**Cause.** A fact's counter came from the gateway's cache, and a tie went by random id.

**Fix.** The holders report before each edit, and all recorders if a holder is missing or the fact is a drain. The counter is also at least the time in milliseconds, which orders it after an edit that only silent machines have. That last case still needs calendars that agree. A drain now has a nonce, or a late repeat of it would have won over its undo.

**Cost.** A round trip for each edit. A mark whose three holders are all silent cannot be edited.

**Test.** `Changes.ALaterEditWins…`, `AnUndoWins…` and `ADrainThatIsRepeatedLate…` in `src/gateway/changes_test.cpp`, seen to fail without the fix.
