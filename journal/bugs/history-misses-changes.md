# `history` missed changes
Kind: verdict. State: fixed.

**Found by** three model testers.

**How it showed.** No change was listed for another alternative of a variant, another class, another `std::function`, a text's
201st byte, or a link 1,500 down a chain.

**Cause.** It compared printed text, which is cut and names no types.

**Fix.** It compares a digest of the whole value (`src/state/types/value_digest.cpp`), with classes, alternatives, captures, and
Lua's metatables, userdata and coroutines. A Lua function goes by its code alone: most upvalues are the script's own variables,
and would list a change in every step.

**Cost.** Two lines in a row can show the same text.

**Test.** `tests/e2e/replay/test_history.py`, seen to fail without the fix.
