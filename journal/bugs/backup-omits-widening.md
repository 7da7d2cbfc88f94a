# A backup and an export exited 0 without a widening, or a screenshot
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** The widening's holders were down. An export also lacked a screenshot whose only recorder was paused.

**Cause.** The look-up turned a missing window into a count of silent recorders, which could be 0, and nobody compared a copy with what the gateway listed.

**Fix.** The look-up names missing windows. `ClusterRecording::of_mark` throws for one unless it is given a `Gaps`, so no batch, verification or verdict on a patch rests on half a window. Whoever copies a mark asks the holders of each listed hold that the look-up missed, and what remains is a gap.

**Cost.** A full export exits 3 while any recorder of its session is silent, since a client's upload has one copy and nobody else knows of it. A mark whose widening is lost needs `--from` and `--to` for a verdict.

**Test.** `tests/e2e/cluster/test_whole_answers.py`, the tests of a widening and of a silent holder.

**Also shown by** backup-skips-silent-widening, known-56-export-lacks-screenshot.
