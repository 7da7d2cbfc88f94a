# A local that is renamed and widened hides a change
Kind: wrong answers. State: fixed.

**Found by** a model tester, as renamed-widened-local-equivalent.

**How it showed.** "Equivalent" for a patch that turned `int total` of a server's `main` into `long score`, and doubled what it adds.

**Cause.** Renamed locals are paired only if they have the same type, and one with no partner raises no doubt. Pairing numbers of any type had doubted harmless patches: see [renamed-local-hides-change](renamed-local-hides-change.md).

**Fix.** They go by their values. If both builds have numbers that nothing pairs, among the locals or a local and a global, then each that has been seen to change must have its value among the other build's. Otherwise it is a doubt.
One that never changes raises none, which keeps the harmless edits that the first attempt lost. Fields of a struct and the first 64 elements of an array count one by one.

A patch from step 0 is compared only at step 0 and at the window, so a local that changed in between looked constant. The two comparisons now share their `NumberChanges`.

**What stays.** A local that is renamed, retyped and given another value that never changes looks like a new constant.

**Cost.** A patch that removes a local number and adds an unrelated one is `inconclusive` if either changes.

**Test.** In `tests/e2e/servers/test_moved_locals.py`: `test_a_renamed_and_retyped_local_goes_by_its_values` and the two former expected failures. All were seen to fail without the fix.
