# A command that had been stopped said that no worker answered
Kind: promise. State: fixed.

**Found by** a model tester, before any release had it.

**How it showed.** `rerun --workers` was stopped for 18 s. When it went on, it gave its two workers up and played the window itself. The verdict was right.

**Cause.** Its tick came before their replies, and took its own pause for their silence.

**Fix.** After a tick that took over 1 s, workers that have a play get the usual 4 s to be heard.

**Test.** `Dealing.ACallerBlamesNoWorkerForItsOwnLongPause`.
