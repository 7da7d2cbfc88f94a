# `rerun FILE` opened an earlier mark, and could hide a crash
Kind: verdict. State: fixed.

**Found by** a model tester, with two marks in a room's last 10 s.

**How it showed.** "Identical" for the first mark, where the manual promises the last.

**Cause.** It took the mark of the file's last hold, which may be of what followed an earlier mark.

**Fix.** It takes the mark of the latest step.

**Cost.** `rerun FILE` may open another mark than e554561 did. The audit's engines run once failed on that, since it held today's answer
to the release's: the release had opened a press at step 400, and today's the crash at 450. It now asks both for each of a recording's marks by name, and holds
today's default to the release's answer for the last.

**Test.** `FileRecording.OpensTheMarkOfTheLatestStepWhicheverHoldCameLast`.
