# Reading sessions that were only recipes evicted them
Kind: loss. State: fixed.

**Found by** a model tester, before any release had it.

**How it showed.** Three recorders of 120 MB had 18 short sessions, 14 of them with 40 MB worlds. One `tickrec sweep` reported 12 as "there is no session", and 14 were gone for good.

**Cause.** A base that was made for a reader replaced the recipe, and then counted as history. It is some 800 times larger than such a session, and a recorder is meant to be full.
So each read evicted hundreds of the oldest sessions on all three recorders, which could include the one being read.

**Fix.** An ended session keeps its recipe beside a made base. Eviction first drops such bases, but for the newest three or 5% of the budget. A session that has one is as young as that base.
The same sweep now covers all 18, and loses none.

| Other way | Why not |
|---|---|
| Evict them with the screenshots | On a full disk those go within 250 ms, which is before the reader has fetched them |
| Keep each for a fixed time | A sweep makes several a second, so there would be no bound |
| Remember in memory which were made | Tried. After a restart they were history again, and later reads evicted sessions |
| Keep every recipe beside any base | A restart can bring back a recipe that had failed its trial, and the room's own base would then be dropped for it |

**What is left.** Made bases still take that 5% from the oldest history. With eight readers at once on those 120 MB, 2 of 24 re-runs lost their base before they had fetched it, and gave an error. `FirstBase.DISABLED_ThatIsMadeForAReaderCanBeFetchedAfterManyOthers` shows that. The reader would have to list the session again.

**Test.** `FirstBase.ThatIsMadeForAReaderGivesWayToHistory`.
