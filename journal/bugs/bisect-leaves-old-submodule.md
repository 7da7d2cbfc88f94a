# `bisect` left a submodule at an old commit
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** The branch was back, but the submodule was four commits behind (bisect-leaves-old-submodule).

**Cause.** Only the outer repository was put back.

**Fix.** Each submodule's branch or commit is noted at the start, and checked out at the end. `--recurse-submodules` would have detached one that was on a branch.

**Cost.** None.

**Test.** `tests/e2e/patch/test_bisect.py::test_a_submodule_is_put_back_on_its_branch`.
