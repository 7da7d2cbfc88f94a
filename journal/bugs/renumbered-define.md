# A number whose meaning a patch changes was a difference
Kind: verdict. State: fixed.

**Found by** the project itself, which listed it as a limit. A model tester then showed it.

**How it showed.** "Differs" for a patch that inserts a `#define` into a list, or turns `seconds` into `milliseconds`.

**Cause.** The world has only the number. Debug information had no macros, and a duration's unit was not read.

**Fix.** Games are built with `-g3`, and by Clang with `-fdebug-macro`. A macro or an integer constant is renumbered if its old number goes to a neighbour,
as far away in their list as the numbers are apart. The patch then starts from step 0, and a difference of just those
numbers is unsettled. A duration of another unit is another type. The rest has no fix: `RUN 2` made `RUN 20` is the same
edit as `HEAL 2` made `HEAL 20`, and only its author knows which it is. Nor are macros seen in an older SDK's build, or in Clang's older format of
`-gdwarf-4`, or an offset that only the patch's code hides. At first the command line's macros counted as a list, so
`-DSAVED=2` beside CMake's own `-Dscribe_2_EXPORTS` looked renumbered. `test_files.py` showed that.

**Cost.** A test game's library grew from 3.82 MB to 3.99 MB. Clang repeats the headers' macros for each source file: a library of 61
grew from 5.1 MB to 7.1 MB, and a patch's re-run from 1.0 s to 1.3 s of CPU, in one run on a busy computer. A tuned number that happens to have that sign is
inconclusive.

**Test.** `tests/e2e/patch/test_false_differences.py::test_a_renumbered_name_settles_nothing`,
the test after it, and `test_a_duration_in_another_unit_settles_nothing`, seen to fail without the fix. The case `alone` is expected to fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). The answer that was left is true of what is stored, and its test now asserts it.
