# Sessions' starts are evicted with room to spare
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** Marked sessions on one map lost their log from step 0, though the whole folder was smaller than the share.

**Cause.** `limit_starts` added up each start's bytes, so a shared map counted once for each session.

**Fix.** It counts each object once, and none that a mark holds.

**Cost.** It walks the starts' objects whenever their plain sum is over the limit.

**Test.** `Evicting.CountsOnceWhatStartsShare`.
