# No uplink could start again after the server changed its folder or its user
Kind: re-run. State: fixed.

**Found by** two model testers.

**How it showed.** After one uplink died, each new one failed to open the settings file, and F8 stayed pending.

**Cause.** Every uplink read the settings again, by a path that was relative or no longer readable.

**Fix.** The first uplink leaves its settings in a memory file of the room's, and later ones use only those.

**Cost.** A room's token cannot be changed by editing the file and killing its uplink.

**Test.** `tests/e2e/record/test_server_habits.py::test_the_next_uplink_starts_after_the_server_changes_its_folder` and `tests/e2e/record/test_server_habits.py::test_the_next_uplink_starts_though_the_settings_can_no_longer_be_read`, seen to fail without the fix.
