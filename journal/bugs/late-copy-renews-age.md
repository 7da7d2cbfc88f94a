# A copy that was stored late made `release --newer-than` take an old mark
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Three of six recorders froze just before some presses, and one thawed 35 s later, before the ledger had its quorum again. `release --newer-than 20s` then took marks that were 43 s old.

**Cause.** A hold's call waited in the frozen recorder's socket while the mark was saved elsewhere. That recorder dated its copy from the thaw, and the gateway took the latest copy's date for both bounds of the mark's age.

**Fix.** The latest copy still says how old a mark is at least. How new it surely is comes from the earliest copy, and only once three are timed. Having the recorder notice its own pause was rejected, since a network can hold a call up just as long.

**Cost.** A mark whose holder restarts before it is enrolled is not surely new, and needs `--by-date`. Three late copies are still believed if all three real holders are silent until the mark is enrolled.

**Test.** `Changes.NorOneThatTheGatewaysHearOfFirst`. The one before it now passes without the fix too.
