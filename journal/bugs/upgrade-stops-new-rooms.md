# During the upgrade from 0.1.0, game servers could not open rooms
Kind: promise. State: fixed.

**Found by** a model tester (upgrade-stops-new-rooms).

**How it showed.** One machine ran a recorder and rooms. The manual had its package upgraded two steps before its game servers were linked again. In between, each new room ended at once.

**Cause.** A room starts the `tickrec` on `PATH` as its uplink, and the memory that they share changed after 0.1.0.

**Fix.** The manual now first has the old `tickrec` copied beside the game server, where a room of any release looks before `PATH`. The uplink's refusal gives the same remedy.
The package is as it was. It cannot know where game servers are, and a room of 0.1.0 would find a copy elsewhere only if the new `tickrec` had code to start it.
From 0.2.0 nothing is needed, since the shared memory is the same.

**Cost.** One more step.

The case skips the new step, so a room still fails in it, and it passes only by the page. With the step added, a game server of 0.1.0 saved F8.

**Test.** `test_rooms_open_through_an_upgrade_that_follows_the_manual` in `tests/e2e/record/test_uplink.py` runs the manual's command.
`test_an_old_game_server_opens_rooms_once_its_machine_has_the_new_package` in `tests/e2e/cluster/test_upgrade.py` upgrades such a machine from 0.2.0.
