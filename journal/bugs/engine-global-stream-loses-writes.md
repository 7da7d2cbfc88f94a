# An engine's global `std::ofstream` lost every write
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** In the live room a step's writes to it failed, and the file stayed empty. So did those to a global descriptor.

**Cause.** A step could use no real descriptor but the console's.

**Fix.** The runtime notes those that a constructor opens. A step may write, resize, sync and close them, and that always seems to work, as with the console.

**Cost.** None that is known. A step still cannot read or seek one, or use its duplicate.

**Test.** `test_only_the_live_room_writes_its_log` in `tests/e2e/replay/test_engines_files.py`, seen to fail without the fix.
