# A full ledger refuses edits
Kind: promise. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** With budgets of 20 MB, the 411th edit of 4 kB was refused. `status` warns of that.

**Cause.** Keepers hold the whole table in memory, within a part of their budget.

**Fix.** None was tried. The table could be kept on disk.

**Test.** Expected to fail: `EarlyMoments.DISABLED_EditsGoOnHoweverManyThereAre`.
