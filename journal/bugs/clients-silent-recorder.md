# A silent or late recorder's screenshots were taken not to exist
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** With one recorder down, `clients` said "0 kept, 0 dropped". With one 40 ms late, `tickrec mark` saved a mark without its screenshots.

**Cause.** What clients send has one copy, but a look-up stopped 15 ms after the log was whole, and its count of the silent was not shown.

**Fix.** `clients`, timelines and `mark` wait for every recorder, and say how many were silent.

**Cost.** They take 2 s longer while a recorder of the session is frozen.

**Test.** `tests/e2e/cluster/test_client_evidence.py::test_a_list_of_screenshots_says_that_a_recorder_is_silent`, and `GatewayTest.ALookUpOfEveryPieceWaits…`, seen to fail without the fix.
