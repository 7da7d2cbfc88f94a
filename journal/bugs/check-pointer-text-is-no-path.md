# `tostring` of a pointer gave its target's contents
Kind: verdict. State: fixed.

**Found by** a model tester, for a `shared_ptr`.

**How it showed.** A check that kept `tostring(w.target)` from step to step passed when the target changed to an enemy that looked alike, and failed when the target was only hurt.
So it did for a plain pointer into a `vector<Enemy*>`.

**Cause.** A smart pointer stands for what it holds, and a plain pointer that is the shortest way to its target prints that target.

**Fix.** Both give the path and the address. The path alone was no use, since it is the pointer's own name whatever that points to.
The first version gave a `unique_ptr` to an array its path too; that prints its contents again.

**Cost.** A message that formats such a pointer with `%s` no longer shows the contents. Its fields do.

**Test.** `tests/e2e/test_check_places.py::test_a_pointers_text_changes_with_its_target_and_not_with_the_contents`, seen to fail without the fix.
