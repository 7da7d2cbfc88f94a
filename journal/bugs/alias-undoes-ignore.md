# An aliasing shared_ptr undid --ignore
Kind: verdict. State: fixed.

**Found by** a model tester, who tried to break [the comparison of views and deleters](container-state-not-compared.md), which caused it.

**How it showed.** With `--ignore s.calls`, the report said "Differs" at `g.calls`, where `g` is a `shared_ptr<int>` to another member of `*s`.

**Cause.** A value has the path by which it is first met, and the alias met the whole object before its owner did.

**Fix.** What an alias keeps alive waits until the owners have been followed.

**Cost.** None.

**Test.** `tests/e2e/patch/test_undeclared_state.py::test_an_alias_does_not_undo_what_is_ignored`, seen to fail without the fix.
