# `blame` names the next line in optimised code
Kind: wrong answer. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** With g++ `-O2`, a store to a `variant` was put down to the line after it.

**Cause.** GCC merges the stores of the assignment's two branches into one, and gives that no line. It then lies under the row of the instruction before it, which is of the next line.

**Fix.** None is possible from the build's debug information. In the test's build, the store is at no row of the line table, and outside every inlined call of its own line, so nothing ties it to that line.
Going back to an earlier row whenever a store has none of its own would misname ordinary stores, most of which follow another instruction of their line. Give `--build` an `-O0` build for exact lines.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_verdicts.py`: `test_blame_names_the_line_of_an_optimised_store`.
