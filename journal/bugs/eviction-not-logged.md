# Some eviction is not logged
Kind: wrong answer. State: narrowed.

**Found by** a model tester.

**How it showed.** The load driver found gaps that no recorder's log explained.

**Cause.** A recorder logged only steps that its own history could restore, and not log whose base was elsewhere.

**Fix.** It logs the steps of all log that goes, too.

**What is left.** The tester's load run still had three gaps that no line explained. Bases that are passed over, and shortcuts that go, are still not logged.

**Cost.** None.

**Test.** `Evicting.LogsTheLogThatHadNoBaseHere`.
