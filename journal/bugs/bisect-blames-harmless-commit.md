# `bisect` named a commit that only the recorded world made look bad
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** One commit weakened a sword, and a later one raised the armour that a boss gets before the window. It named the first, with no caveat (known-27-bisect-blames-harmless-commit).

**Cause.** Every commit played on from the recorded build's world.

**Fix.** The culprit and its good parents then play from step 0. If the culprit passes there or a parent fails, the search is made again from step 0. If that finds another commit, both are listed and none is named.

Naming the second search's commit was rejected. A true bug that a later, harmless tuning merely brings into play gives exactly the same plays, and the tuning would be blamed. If plays from step 0 cannot tell the ends apart, the window's answer stands, with a caveat. So it does if the parent fails before the window: at first that counted, and an older bug cast doubt on a right answer (bisect-doubts-for-earlier-bug, `test_an_older_bug_before_the_window_casts_no_doubt`).

Two things cannot be seen by any play of these inputs. With the session's start gone, the answer rests on the recorded world, and says so. And a commit that tunes an older bug into the window plays just as one that brings a bug does.

**Cost.** Two more plays of the whole session, and a second search if they disagree. `--from` asks for less.

**Test.** `test_a_commit_that_the_recorded_world_frames_is_not_named` and `test_a_change_before_the_window_is_not_put_down_to_a_later_one` in `tests/e2e/patch/test_bisect.py`. The first replaces a test that expected the framed commit, with a caveat.
