# A recorder went on confirming marks into a file that had been deleted
Kind: loss. State: fixed.

**Found by** a model's reading of the code.

**How it showed.** In a test, one open file of a running recorder was deleted. Holds and releases were still confirmed, and were gone after a restart, with all that the file had before.

**Cause.** Writes, syncs and the scrub all used the open descriptor. Only the identity file was ever looked for. Files of old tombstones, which are always open, had the same fault.

**Fix.** Each sync ends by checking that the file still has a name, and open files are checked every second. One that has none counts as a failed sync, so what it had is moved out through the descriptor. A file of tombstones is written again within a minute. A file that is moved elsewhere on its disk still has a name, and is missed only once it is closed.

**Cost.** One `fstat` for each sync.

**Test.** `OpenFileIsDeleted` and `Archiving.AFileThatIsDeletedIsWrittenAgain`, seen to fail without the fix.
