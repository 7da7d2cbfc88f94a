# Released marks came back for a minute after a drain
Kind: access. State: fixed.

**Found by** a model tester.

**How it showed.** Old releases were moved to three new recorders, the gateway restarted, and a backup was started. Its released marks were listed and re-ran.

**Cause.** A tombstone that arrives as old is in no inventory, and is archived once a minute. Until then its recorder reported an empty archive, so no gateway asked it.

**Fix.** Such tombstones count towards the archive's size at once.

**Cost.** None.

**Test.** `OldReleasesTest.ThatHaveJustBeenMovedWinOverABackupThatIsStarted`, seen to fail without the fix.
