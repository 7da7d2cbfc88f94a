# Neither filter of age found a mark
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** In `older-than-misses-marks`, a mark was saved with no gateway up, and its holders restarted. It was shown as 43 s old, and neither `--older-than 30s` nor `--newer-than 30s` listed it.

**Cause.** One filter went by its enrolment, and the other by its own date. So it was for a mark from a backup.

**Fix.** Lists go by its own date if nothing better is known. A release without `--by-date` still needs the ledger's own time.

**Cost.** `--by-date` trusts the maker's calendar for such a mark.

**Test.** `Operations.AMarkThatNoHolderHasTimedIsFoundByItsAge`.
