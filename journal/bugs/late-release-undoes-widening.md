# A late purge with a version takes a mark that was widened since
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A script purged a mark with the version of its list, after someone had widened it.

**Cause.** Enrolling a widening gave the mark no new version.

**Fix.** It does now. A gateway enrols what it knows of a mark before it releases that.

**Cost.** A release that races with a widening's enrolment is answered with `changed`. A widening of which neither the ledger nor that gateway has heard is still not seen.

**Test.** `Changes.AReleaseWithAVersionSparesAMarkThatWasWidenedSince`.
