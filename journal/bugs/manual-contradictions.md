# Pages of the manual contradicted each other, and some defaults were guarded only by a warning
Kind: promise. State: partly fixed.

**Found by** a model reader of the manual and the tests, who listed 21 contradictions (Y) and 21 such defaults (Z).

**How it showed.** See the table. Besides, the README gave the figures of a run without saying that it failed two gates, `game.h` forbade the files that the manual allows, and three behaviours had lost their sentence. Without root, three tests of the load driver passed with no load.

**Cause.** Pages were changed one at a time.

**Fix.** Where the behaviour is right, the page now says it. Each row that is open is a known issue, and its file names the test that is expected to fail.
The load driver's tests say that they skipped. CI still enforces no promise about time, since no test may depend on a speed.

| Row | About | State |
|---|---|---|
| Y1 | F8 needs no quorum, but a press could be refused without one | Product mended: a recorder thins its bin. [Open](last-copies-hold-up-f8.md) if that has only last copies |
| Y2 | The bin keeps seven days, or less | Pages mended: "up to" |
| Y3 | A gateway can be wiped, but its folder prevents a loss | Pages mended |
| Y4 | A killed room loses nothing, or what was unwritten | Page mended. To lose nothing, a step would have to wait for the disk |
| Y5 | A converted world gives no verdict, but `bisect` uses one | Product mended: it plays the named commit and its parent from step 0. The rule says so. [Open](lost-start-hides-earlier-steps.md) if the start is gone |
| Y6 | F8 is refused from 80%, or 65% | Page mended: 65% only slows one tester's presses |
| Y7 | "Saved" by `tickrec up` is on one machine | Page mended: the tutorial says so |
| Y8 | A purge is permanent, but an old disk brings the mark to the bin | Pages agree on the counts. [Open](old-disk-revives-forgotten-purge.md) |
| Y9 | A backup has every edit, but only last values return | No fault: its files have them all. Page mended |
| Y10 | An undeclared call is refused, or works | Rule mended. [Open](server-calls-not-recorded.md) for the calls that a server lacks |
| Y11 | The tick thread never waits, but a take-over's does for a copy | No fault: that is within the game's own call on a file. Page mended |
| Y12 | Minetest's slow steps: 15, or 4.9% | Pages mended: one run is without SQLite, and the other with |
| Y13 | Drains wait without a quorum, or are the remedy | Page mended: a silent keeper's needs only over half |
| Y14 | Fields are only added, and commands match routes | Pages mended: that holds from 0.2.0 on, and `report` with a check is `prove` |
| Y15 | Unhashed steps exit 5, or only if all are | Page mended |
| Y16 | `batch` exits 125 | `tickrec --help` mended |
| Y17 | The example of `init` names two recorders | Mended |
| Y18 | Where a file's mark is rebased to | Page mended |
| Y19 | `blame --step` is "one step" | Its help is mended |
| Y20 | Only `finish` waits, but so does a look-up of a name | Page and header mended |
| Y21 | No press could name its session | Product mended: `tickrec_room_mark_in_session`. A server's `tickrec_mark` names no step, so it has none to mistake |
| Z1 | Virtual machines on one computer count as several | [Mended for containers](containers-count-as-machines.md). A guest is not told its host, and nobody a rack, so those need `machine` and `zone` |
| Z2 | The `unsent` folder dies with a container | [Open](lost-machine-takes-aftermath.md), as for any lost machine. No saved mark is in it alone |
| Z3 | A gateway with no `--data` is no witness | Its example has `--data`, as the unit has. [Open](what-no-server-can-know.md) with no witness |
| Z4 | A cause over 30 s back can be evicted | No fault: only a window is promised, and a fixed budget must evict something. `start_share` keeps the rest while there is room |
| Z5 | A released mark can be purged before its date | No fault: its share was given up. Only a new mark purges it. See Y2 |
| Z6 | Neither `rerun` nor `backup` checks all stored bytes | No fault in `rerun`, which checks every step that it names. Workers and recorders check the stored bytes, and `backup` now reads all of its own |
| Z7 | Rules stop at their limits, and are not backed up | No fault: `rule list` counts what was not marked or seen. The page on backups now says that they have no rules |
| Z8 | The settings of `tickrec up` outrank the studio's | [Fixed](tutorial-outranks-studio.md) |
| Z9 | A stale client marks the next session | Mended as Y21. [Open](press-lands-in-the-next-session.md) for a press that names no session |
| Z10 | A patch to earlier steps is `identical` | [Fixed](change-before-the-window.md). [Open](lost-start-hides-earlier-steps.md) if the start is gone |
| Z11 | `bisect` can call a buggy commit good | [Open](bisect-blames-tuning.md) |
| Z12 | A game that is not deterministic hears "saved" | F8 says "not yet verified". [Open](known-2-state-outside.md) |
| Z13 | A late server leaves heavy steps unhashed | [Open](heavy-steps-go-unhashed.md) |
| Z14 | A late change with no `version` undoes a newer one | Mended from when a gateway has it. [Open](what-no-server-can-know.md) before that |
| Z15 | Secrets are recorded | [Open](no-sandbox-and-no-secrecy.md) |
| Z16 | Exports and backups are unencrypted | Only their owner can read them. [Open](no-sandbox-and-no-secrecy.md) |
| Z17 | Prometheus had an engineer's token, and checked no certificate | [Fixed](scraper-token-purges-marks.md) |
| Z18 | Revoked tokens work after `rebuild` or `recover` | [Fixed](recovery-revives-token.md). [Open](what-no-server-can-know.md) if every disk that knew is gone |
| Z19 | A fresh container trusts a revoked certificate | [Open](old-settings-trust-revoked-server.md) |
| Z20 | `--serve`, `--take-over` and `doctor` have no sandbox | [Open](no-sandbox-and-no-secrecy.md) |
| Z21 | A drill's gateway edits live marks | [Fixed](drill-with-live-settings-joins.md) for its recorders, and it releases nothing. [Open](what-no-server-can-know.md) for edits |

**Cost.** None.

**Test.** None for the pages. `tests/e2e/cluster/test_load.py` reports the skips.
