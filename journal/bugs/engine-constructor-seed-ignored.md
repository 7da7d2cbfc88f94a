# `srand` in an engine's global constructor was lost
Kind: wrong answer. State: partly fixed.

**Found by** a model tester.

**How it showed.** Every room of an `OWN_MEMORY` engine rolled the numbers of seed 1.

**Cause.** Its constructors run before there is a world, so they seeded the generator of whatever is outside it.

**Fix.** They have a generator of their own, from which a new world starts. It is logged, and a re-run takes that. A patch that leaves another is `inconclusive`. A mark of 0.2.0 has none, and still starts from seed 1.

At first each re-run took its own. A model tester then seeded with a thread's id, and a harmless patch differed at step 0 (engine-seed-harmless-patch-differs).

**Cost.** Engines must be rebuilt. If the seed has an address in it, every patch that plays from step 0 is `inconclusive`: the original starts from its recorded world, so nothing shows that its own seed would differ too. That case of the second test is expected to fail.

**Test.** `tests/e2e/replay/test_engines_answers.py::test_rand_goes_on_from_where_the_constructors_left_it` and the test after it, seen to fail without the fix.
