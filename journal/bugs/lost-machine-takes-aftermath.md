# A lost room machine takes a mark's aftermath
Kind: lost data. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A room played 20 steps after a saved press, and its machine was lost. Those steps cannot be re-run. Unanswered presses and routine screenshots go likewise.

**Cause.** They were only on that machine.

**Fix.** None is possible: a step must not wait for the network. The mark's window is kept.

**Test.** Expected to fail, in `tests/e2e/cluster/test_open_promises.py`: `test_a_mark_keeps_its_aftermath_though_its_rooms_machine_is_lost`.
