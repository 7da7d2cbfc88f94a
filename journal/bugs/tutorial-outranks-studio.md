# The tutorial's cluster took the studio's marks and backups
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** An engineer saved the studio's settings while the cluster of `tickrec up` still ran.

**Cause.** Its file came before the user's own.

**Fix.** The user's file comes first if it names a cluster. `up` then prints how to choose its own, and the tutorial sets `TICKREC_CONFIG`.

**Cost.** Whoever has both must now name the local one.

**Test.** `tests/e2e/install/test_setup.py::test_a_users_own_settings_outrank_those_of_up`.
