# Plays that ended at a file were taken for passes
Kind: verdict. State: fixed.

**Found by** a model tester, who tried to break the fix of [plays that end early](crash-one-step-later.md).

**How it showed.** "Proved" for a patch that only raises a limit, in a game that autosaves; and for half a fix, in a game that
reads a file when the bug's input comes.

**Cause.** The long plays ended at the first rename, and nothing looked at that. A play whose input had moved over a second later
ended at the file, and counted as past the bug.

**Fix.** In other plays a file of up to 16 MiB stays as it was last seen, in any step, and changes to files work
(`Surroundings::assume`). A play that ends while it has recorded inputs left does not count. One long play must get through two
laps. Requiring all 16 would refuse every fix in a game that loads its next map.

**Cost.** A true fix is inconclusive in a game that reads back what it has written, within two laps.

**Test.** `tests/e2e/checks/test_other_plays.py::test_long_plays_go_on_past_an_autosave_or_prove_nothing` and
`test_an_input_that_is_moved_still_finds_the_file_that_it_reads`, seen to fail without the fix.
