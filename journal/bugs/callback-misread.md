# A check misread pointers to functions
Kind: verdict. State: fixed.

**Found by** a model tester, with the case callback-misread.

**How it showed.** `use ~= nil` held for a null pointer to a method, and `think ~= "free_entity"` always held.

**Cause.** Both reached the check as the text that they print as.

**Fix.** A null pointer to a member is `nil`. A callback's text also equals its function's name, and a name that the build lacks is an error (`lua_callbacks.cpp`).

**What failed.** A draft made it a handle, which would have broken `think:find("idle")`.

**Cost.** A comparison of a virtual method or a `std::function` with a name is an error. As a table's key, a callback is still its whole text.

**Test.** `tests/e2e/checks/test_silent_passes.py`.
