# `--serve` ran a stranger's build outside the sandbox without asking
Kind: access. State: fixed.

**Found by** a model tester, who imported a file, marked another moment of it, and released the import.

**How it showed.** After a gateway's restart the command asked nothing, and the imported game made a folder.

**Cause.** Only the imported mark said where the session came from.

**Fix.** An import sets `imported` in the session's description, which every later hold copies. A session that e554561
imported has no such field. So the question is now the other way round: a session must show that it was recorded to this cluster. A room writes the cluster's
digest into the description. A plain flag would not do, since an old `import` passes on whatever a file claims. An older session shows it by a mark that its room made.

**Cost.** Two new fields, which old programs pass on unread. An older session with no press left needs `--trust`.

**Test.** `tests/e2e/replay/test_serving_imports.py`, seen to fail without the fix.
