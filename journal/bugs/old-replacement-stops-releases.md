# A disk that was replaced long ago made a restart count as a new disk
Kind: hang. State: fixed.

**Found by** a model tester of [the fix](new-disk-hides-a-revocation.md) that caused it.

**How it showed.** A disk of five machines was replaced, and all were up for 70 s. After a power cut three came back, and every release was refused.

**Cause.** The fact that names a successor was permanent, and only the running recorder knew that it had met all the others.

**Fix.** Once the successor has, a gateway stores the fact again without its name.

**Cost.** One more fact for each replaced disk.

**Test.** `OldDisks.NorIsOneThatWasReplacedLongBefore`, seen to fail without the fix.
