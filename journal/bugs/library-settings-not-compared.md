# What a library keeps for the game is not all compared
Kind: verdict. State: partly fixed.

**Found by** a model tester.

**How it showed.** "No difference" for a patch that only calls `ungetc`, `setenv`, `std::locale::global` or `collectgarbage("stop")`, or changes the format of `std::cout`, if nothing in the window depends on it.

**Cause.** Neither the root nor the game's globals lead to those.

**Fix.** The next byte that a stream has had pushed back is compared with its position. The others are left, and no fix of them was built. A variable, a locale and a format count once the game reads them.
A stream's format is not in the world, and any debug print would change it. A variable is the server's, as a file's contents are. A locale is mostly counts of references and caches,
and when Lua collects depends on every allocation, so a harmless patch changes both.

**Cost.** None.

**Test.** `tests/e2e/test_library_settings.py`. Its first test was seen to fail without the fix, and its last is expected to fail. None covers Lua's collector.
