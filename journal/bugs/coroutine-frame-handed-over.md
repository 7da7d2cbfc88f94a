# An edited C++ coroutine was handed its old frame
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** "Differs" in the window's first step, with values that no build has, for a patch that swaps the arms of an `if` in a suspended coroutine (gcc), or adds a `co_await` or a local (Clang).

**Cause.** A frame is untyped memory, and the compiler numbers its waits and places its locals. The hand-over refused it only if a named type had changed.

**Fix.** A pointer to one of the functions that a coroutine is split into is refused if the machine code of any of them has changed. Such a patch starts from step 0, where a difference in that frame is `inconclusive`. The frame's type in the debug information would not do instead: swapped arms leave it as it is, and their code differs from a tuned one's in no way that shows.

**Cost.** Any patch of a suspended coroutine, or of a function that is inlined into it, starts from step 0, even a tuned number. On a late mark it needs `--from 0`.

**Test.** `tests/e2e/patch/test_counterparts.py::test_an_edited_coroutine_does_not_get_its_old_frame`, seen to fail without the fix. `test_a_coroutine_that_only_moves_keeps_its_frame` guards the other side.
