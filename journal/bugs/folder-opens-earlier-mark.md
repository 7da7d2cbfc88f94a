# `rerun FILE` opened an earlier mark, and could hide a crash
Kind: verdict. State: fixed.

**Found by** a model tester, with two marks in a room's last 10 s.

**How it showed.** "Identical" for the first mark, where the manual promises the last.

**Cause.** It took the mark of the file's last hold, which may be of what followed an earlier mark.

**Fix.** It takes the mark of the latest step.

**Cost.** None.

**Test.** `FileRecording.OpensTheMarkOfTheLatestStepWhicheverHoldCameLast`.
