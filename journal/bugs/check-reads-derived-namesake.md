# A check reads a derived class's member where the game reads its base's
Kind: verdict. State: fixed.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** `Unit` and `Boss` each have `hp`. The game set `unit->hp` to 0, and `expect(w.unit.hp > 0)` passed.

**Cause.** A check follows a pointer to the whole object, and takes the outermost member of a name.

**Fix.** It is the same fault as [hidden-member-misread](hidden-member-misread.md), which has the fix.

**Test.** `tests/e2e/checks/test_hidden_members.py`.
