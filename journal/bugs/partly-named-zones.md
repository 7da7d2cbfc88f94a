# `status` said nothing when only some recorders named a zone
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The manual says to set `zone` on all or on none. A recorder that lacked it drew no warning.

**Cause.** Nothing looked for it.

**Fix.** `status` counts them and names one. Placement was already right: such a copy counts towards no zone.

**Cost.** None.

**Test.** `Membership.StatusWarnsWhileOnlySomeRecordersNameAZone`, seen to fail without the fix.
