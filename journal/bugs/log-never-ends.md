# `log` never ended on a hang's mark
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** It printed nothing, whatever `--step-timeout` said.

**Cause.** Nothing limited a traced step.

**Fix.** The run ends once the game has gone a step timeout with no stop, or has used six in one step.

**Cost.** A step that is slow but would end can be cut off. `--step-timeout` gives it longer.

**Test.** `test_log_ends_at_a_hang` in `tests/e2e/replay/test_whole_searches.py`.
