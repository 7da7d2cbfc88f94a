# A patch whose constructor sets a variable is "Equivalent"
Kind: verdict. State: partly fixed.

**Found by** a model tester.

**How it showed.** The patch's global constructor calls `setenv`, in an `OWN_MEMORY` engine whose steps read that variable. Live rooms of the two builds differ, and the verdict was `equivalent`.

**Cause.** A constructor's `setenv` goes to the process unnoted, and a step's `getenv` gets the recorded answer.

**Fix.** A room logs a digest of what its constructors set, even if that is nothing. A patch that plays from step 0, as each that passes does, compares its own, and another digest is a doubt.
The earlier objection was that old marks have no digest, so every engine that sets `TZ` would be doubted there. They are simply not compared.
To compare each recorded answer with what the constructor set would serve old marks too, but miss a patch that takes a `setenv` out.

**What is still open.** Marks of 0.3.0, which no test has. With a session's start gone the digest is not compared either, but a patch to a constructor is `inconclusive` there anyway.

**Cost.** Engines must be rebuilt. A harmless patch that sets a new variable in a constructor is `inconclusive`, as one that does so in a step already was.

**Test.** `test_a_patch_passes_only_if_its_constructors_set_the_rooms_variables` in `tests/e2e/replay/test_engines_answers.py`. Its case `new` was an expected failure. `test_nor_does_it_pass_once_the_start_is_gone` guards that last case.
