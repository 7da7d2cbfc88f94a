# Reordered captures in a game's own delegate gave a false difference
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A patch swapped two statements of a `[=]` lambda that waited in a buffer. The graft gave values that neither build makes.

**Cause.** Captures were checked only for `std::function` and deleters.

**Fix.** If a function's closures change, the world must point to no code that is instantiated for a lambda of that function. The first try missed clang's
closures in an inlined function, which has no name there.

The second also refused a patch to a passing lambda in a function that stores another (`tailor_passing_captures`). Such code is now let through if
its template's arguments show that its own lambda is unchanged.

**Cost.** Such a patch plays from step 0.

**Test.** `test_a_delegates_captures_may_change_places` in `tests/e2e/patch/test_stale_world.py`.
