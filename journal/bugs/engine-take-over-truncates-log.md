# A take-over of an engine emptied the recorded room's file
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** An `OWN_MEMORY` engine had a global `FILE*` opened with "w". After `--take-over`, the room's 100 lines were gone. `--serve` did the same, and so did a constructor's renames and removals.

**Cause.** Its constructors run again in the new process, and whatever they changed went straight to the machine.

**Fix.** They first offer each change to the loader. In a take-over that makes it in the new room's folders, and when serving it only pretends to. A constructor still gets a real descriptor.
To make such files the world's own was rejected, since a logger's thread could not use them.
At first a served re-run got an empty file, and died as it touched a mapping of it (engine-serve-shared-map-crashes). It now gets a copy in memory.

**Cost.** A served re-run copies each file that a constructor opens for update. A path in an `OutsideWorld` scope or on another thread is still the machine's own, as the manual says. The engine must be built again.

**Test.** `test_only_the_live_room_writes_its_log` and `test_a_constructor_that_runs_again_changes_none_of_the_rooms_files` in `tests/e2e/replay/test_engines_files.py`, seen to fail without the fix.
