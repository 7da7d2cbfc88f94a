# No patch could be tried on a game with a global that is aligned to 2 MiB
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** The game recorded and re-ran, but a patch that differed was an error: "the library's alignment is 2097152 bytes; the limit is 524288".

**Cause.** The control moves the whole library by a multiple of its largest alignment, and refused so long a way.

**Fix.** An alignment of over 512 KiB is not kept: the copy moves by a page. The globals stay one segment, or the loader would refuse the copy.
To keep it, the globals would have to move into the heap, as they already can at 512 KiB, where a late mark was seen to be `inconclusive` for that reason.

**Cost.** A game that masks addresses to find such a global plays otherwise in the control, so its patches are `inconclusive`.

**Test.** `tests/e2e/replay/test_library_state.py::test_a_game_with_a_global_on_huge_pages_can_be_patched`, whose first case was seen to fail without the fix. The test after it passes since the graft replaced the control.
