# A mark diverged if both a scope and the world set a terminate handler
Kind: re-run. State: fixed.

**Found by** a model tester, on the change that carries handlers in the world.

**How it showed.** A logger set one once, in an `OutsideWorld` scope, and the game later set its own.

**Cause.** A restored process runs the logger's set-up again. That replaced the world's handler, and the change went into the world.

**Fix.** While the world has a handler of its own, a scope changes only the process's. A scope that once replaces a standard stream's buffer or locale, after which the world replaces it again, has the same flaw. To ignore the scope there would lose a logger's output in games that re-run today, so that is left to [the rules on outside state](known-2-state-outside.md).

**Cost.** Games must be rebuilt. In a step, the world's handler now wins over one that a scope sets later.

**Test.** `tests/e2e/replay/test_process_state.py::test_a_scope_and_the_world_may_share_the_cxx_runtime[handler]`, seen to fail without the fix.
