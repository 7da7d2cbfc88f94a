# `blame` names the next line in optimised code
Kind: wrong answer. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** With g++ `-O2`, a store to a `variant` was put down to the line after it.

**Cause.** The compiler's line table says so.

**Fix.** None is known. Build with `-O1` or less for exact lines.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_verdicts.py`: `test_blame_names_the_line_of_an_optimised_store`.
