# A signal as a player started, or a frozen cgroup, was blamed on the game
Kind: verdict. State: fixed.

**Found by** a model tester, who saw the first in 2 of about 200 tries, and by reading the fix of
[interruptions](killed-player-diverged.md).

**How it showed.** "The game crashed while loading" for a `SIGABRT` from outside. "Was still in step 50" for a player that cgroup v2
had frozen while its parent ran on. And `history`, `inspect`, `clients` and `--serve` gave up at the first kill.

**Cause.** Until the player has its handlers, nothing says who sent a signal. A frozen process has the state of one that sleeps.
Those commands play without a trial, and only a trial started again.

**Fix.** A player says when it is ready, before it loads a game, and any end before that is an interruption. That covers a failure
of the dynamic loader too. A sleep does not count while the cgroup's `cgroup.events` says that it is frozen, which needs the
hierarchy to be mounted in its usual place. Those commands, and the search for a divergence's step, start again. `history` goes on
after the last step that it has looked at.

**Cost.** One more small message from each player.

**Test.** `tests/e2e/cluster/test_interruptions.py::test_a_signal_before_the_game_is_loaded_is_not_its_crash`,
`test_a_player_that_its_cgroup_freezes_has_not_hung` and `test_a_view_of_the_world_outlasts_a_kill`, seen to fail without the fix.
