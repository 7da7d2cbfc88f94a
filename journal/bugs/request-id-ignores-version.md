# A reused request id with a new version gets 200, and changes nothing
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** A job set a status, another, and the first again, with one id and the newest version each time. The third did nothing.

**Cause.** The id was worked out before the version was set.

**Fix.** A version that the caller names is part of it.

**Cost.** A repeat that goes to a gateway of 0.2.0 during an upgrade is judged afresh, by its version.

**Test.** `Changes.ARequestIdWithAnotherVersionIsAnotherRequest`.
