# An extra roll of the dice was proved
Kind: wrong answers. State: partly fixed.

**Found by** a model tester: lucky-roll-proved.

**How it showed.** "Fixed" for a patch that only draws one more random number.

**Cause.** No input moved those dice, so every play had the recorded ones.

**Fix.** The patch also plays the session's inputs in up to 32 rooms with other seeds. Such a play counts only if the patch shows the bug and the original gets through that step. A true fix has no reason to fail there, and an extra roll does in a share p(1 - p) of the rooms, if the bug shows in a share p.

**What failed.** Counting every failure in such a room broke nine tests of true fixes, whose checks or games fail there for other reasons. Counting a room only if the original shows the bug in it was not built: a patch that shifts the roll by one never fails in the same room as the original.

**What stays.** The rooms share four hours of play, so a mark at 20 minutes gets 11, and one after two hours none. Nor does a session whose start is gone, or a proof with `--from`.

**Cost.** Up to four hours of play for each proof, spread over its cores.

**Test.** `tests/e2e/checks/test_obligations.py`. What stays has an expected failure in `tests/e2e/checks/test_open_luck.py`.
