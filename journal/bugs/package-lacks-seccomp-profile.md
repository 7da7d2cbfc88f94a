# The package lacked the seccomp profile that its manual names
Kind: promise. State: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The file was only in the source.

**Cause.** It was never installed.

**Fix.** It is installed beside the manual.

**Cost.** None.

**Test.** `tests/e2e/install/test_package.py` looks for it.
