# A take-over does not repeat an engine's `chdir` or `setenv`
Kind: wrong answer. State: open.

**Found by** a model tester.

**How it showed.** An `OWN_MEMORY` engine's `create` entered a folder and set a variable. Its take-over read another folder's file, and had no variable.

**Cause.** The world notes those calls only for other games. An engine is taken to set its process up again itself, in `load`.

**Fix.** None was built. Many engines do repeat them there, or in their first step, and a relative `chdir` that is made twice leads elsewhere. To repeat it only after a `load` that made none
would have `load` fill its caches from the wrong folder. The room would have to undo its own `chdir` at the engine's first.

**Test.** Expected to fail: `tests/e2e/replay/test_open_reruns.py::test_a_take_over_repeats_an_engines_chdir`.
