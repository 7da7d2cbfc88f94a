# A harmless patch is `inconclusive` beside leaks, or in background work
Kind: refusal. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** One patch allocated otherwise in a game that leaks. Another added an empty call to a server's background thread.

**Cause.** A leaked block cannot be paired. Background work is measured in calls, so a new call changes how far it gets in a step.

**Fix.** None was tried.

**Test.** Expected to fail, in `tests/e2e/patch/test_unreached.py`: `test_a_harmless_patch_to_a_game_that_leaks_gets_a_verdict`. Expected to fail, in `tests/e2e/servers/test_open_server_issues.py`: `test_a_harmless_patch_to_background_work_gets_a_verdict`.
