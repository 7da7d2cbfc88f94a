# `bisect` named the edge of a shallow clone
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** The clone cut a merged branch that had brought the bug, and a commit that edits a text file was named (bisect-blames-shallow-edge).

**Cause.** Git lists no parent for such a commit, so none was tried.

**Fix.** Parents are read from the commit's own text. An edge is named only if all of them are in the clone, and good.

**Cost.** None.

**Test.** `tests/e2e/patch/test_bisect.py::test_the_edge_of_a_shallow_clone_is_not_named`.
