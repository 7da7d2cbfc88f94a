# A machine that refused memory made a good mark `diverged` or `failed`
Kind: verdict. State: fixed.

**Found by** a model tester, with a worker under `ulimit -d`.

**How it showed.** With 900 MB, a mark whose world grows by 1 GB became `diverged` for good, and the worker made a mark tagged `nondeterministic`. With 60 to 120 MB it became `failed`: the game had "crashed while loading".

**Cause.** The game's runtime reported a refused growth, jobs' stacks, stream or imports' stack as any failure of the game. The constructor that prepares for `rdtsc` aborted if it got no memory.

**Fix.** The loader knows the runtime's words for those, in games of e554561 too, and throws them as the system's failure, which a re-run already takes for an interruption. That constructor leaves such a failure for the first call. A handler for every failed `new` was not tried: a game that asks for an absurd size fails the same way in its live room, and that is its crash.

**Cost.** A worker with too little memory leaves such a mark as `saved`. An `OWN_MEMORY` engine's own failed `malloc` still counts as its doing.

**Test.** `test_a_world_that_the_machine_will_not_let_grow_has_not_diverged` and `test_no_limit_on_memory_makes_a_game_fail_to_load` in `tests/e2e/cluster/test_interruptions.py`, each seen to fail without the fix.
