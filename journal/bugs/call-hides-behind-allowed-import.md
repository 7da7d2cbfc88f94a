# A patch's unrecordable call hid behind one that its room allowed
Kind: verdict. State: fixed.

**Found by** a model tester, by reading [the fix](unrecordable-patch-gets-verdict.md) for such calls.

**How it showed.** "No difference" for a patch that changes the world if `pipe()` works, when that call came only in the step in which the game first called an allowed import. A raw `syscall` instruction was never noticed.

**Cause.** A game notes only the first watched import of each step. The player watched the allowed ones too, and dropped them as they were reported. Nobody asked for the note of raw system calls.

**Fix.** The player is told what is allowed before the game has a world, and does not watch that. So the first note is always a call that counts, in games of e554561 too. Raw system calls are reported in the same way. A patch that crashes in the step of the call is still said to crash, since an assertion may call `backtrace` or the like on its way.

**Cost.** A patch with a raw system call that no room records is `inconclusive`.

**Test.** `tests/e2e/patch/test_hidden_calls.py::test_after_the_first_call_of_an_import_that_the_room_allowed`, seen to fail without the fix.
