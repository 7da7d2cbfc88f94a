# What a library keeps for the game is not all compared
Kind: verdict. State: partly fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a patch that only calls `ungetc`, `setenv`, `std::locale::global` or `collectgarbage("stop")`, or changes the format of `std::cout`, if nothing in the window depends on it.

**Cause.** Neither the root nor the game's globals lead to those.

**Fix.** The bytes that a stream has had pushed back are compared with its position. At first only one was. Variables, the working folder, the global locale and the collector are
compared once, after the last step, and only if nothing else has differed. So they hide no real difference, and one that is put back is none. The world already listed the first two.
A locale goes by its own facets' classes, numbers and texts, and not by its counts and caches. The collector goes by what it was told, and not by its progress.

The format of `std::cout` was left at first. A debug print with `std::setprecision` leaves just the stream that a patch leaves which means to read the format later, and code reads it inline, with no call to notice.
So a doubt about the one is a doubt about every such print, and that price is [now paid](../declared-calls.md#settings-outside-the-world). An `OWN_MEMORY` engine's variables are noticed in the same way.

**Cost.** A patch that changes only such a setting is `inconclusive`, and on an early mark is played from step 0 first. One of the 1,017 re-runs of `bench/verdicts`, which makes the collector generational, lost its answer so. So is one that sets a variable and removes it again, as a model tester showed: that is a change if the server had the variable, which the recording does not say.

**Test.** `tests/e2e/patch/test_library_settings.py`. Its first two tests and nine cases of the later ones were seen to fail without the fix. One is expected to fail.
