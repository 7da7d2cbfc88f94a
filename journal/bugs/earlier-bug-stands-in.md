# A proof was of an earlier failure than the marked one
Kind: wrong answers. State: fixed.

**Found by** a model tester.

**How it showed.** "Fixed" for a patch that mends only the first of two bugs that fail one check.

**Cause.** The plays varied the inputs around the first failure.

**Fix.** The marked failure is the last that began by the marked step. If it lies past what the plays varied, it gets plays of its own.

**Cost.** Such a proof plays twice, and is `inconclusive` if the marked failure is rare.

**Test.** `tests/e2e/checks/test_obligations.py`.
