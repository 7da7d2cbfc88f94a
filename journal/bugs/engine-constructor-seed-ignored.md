# `srand` in an engine's global constructor was lost
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** Every room of an `OWN_MEMORY` engine rolled the numbers of seed 1.

**Cause.** Its constructors run before there is a world, so they seeded the generator of whatever is outside it.

**Fix.** They have a generator of their own, from which a new world starts. The log says that it did, so a patch to a mark of 0.2.0 still starts from seed 1. To log the generator itself would have hidden a patch to the seed.

**Cost.** A seed that is not recorded, such as an address, now reaches the world. Engines must be rebuilt.

**Test.** `tests/e2e/replay/test_engines_answers.py::test_rand_goes_on_from_where_the_constructors_left_it`, seen to fail without the fix.
