# A confirmed list can lack a mark that another gateway has shown
Kind: wrong answer. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A gateway lost its link to a new mark's holders. A second later its list lacked the mark, was confirmed, and named no silent recorder.

**Cause.** Gateways learn of new marks from recorders' reports, and take some seconds to count one as silent. Edits and releases come from the ledger, and do not lag.

**Fix.** None was tried. A list would have to ask every recorder.

**Test.** Expected to fail: `EarlyMoments.DISABLED_AConfirmedListHasAMarkThatTheOtherGatewayHasShown`.
