# Refused edits fill the ledger, and stop F8
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** Some 12,000 edits with an old version filled small budgets, and F8 was refused.

**Cause.** Every refusal was stored for an hour, with no check of room.

**Fix.** Once the table is twice its limit, refusals are not stored. A late repeat may then succeed, so the gateway says that the outcome is unknown.

**Cost.** Such a flood still fills the ledger for an hour, in which edits are refused.

**Test.** `Judge.StoresNoRefusalOnceItIsOverfull`.
