# std::locale("") ended the room
Kind: hang. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** With `LANG=C.UTF-8` it threw.

**Cause.** libstdc++ reads the environment itself, and the runtime refuses every name but C.

**Fix.** In a game the empty name means the C locale, as it does for `setlocale`.

**Cost.** Games must be rebuilt.

**Test.** `tests/e2e/replay/test_cxx_state.py::test_the_users_locale_is_the_classic_one`, seen to fail without the fix.
