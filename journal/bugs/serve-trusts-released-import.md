# `--serve` ran a stranger's build outside the sandbox without asking
Kind: access. State: partly fixed.

**Found by** a model tester, who imported a file, marked another moment of it, and released the import.

**How it showed.** After a gateway's restart the command asked nothing, and the imported game made a folder.

**Cause.** Only the imported mark said where the session came from.

**Fix.** An import sets `imported` in the session's description, which every later hold copies. A session that an earlier release
imported has no such field, and is still known only by its imported mark. Once that is released, what is stored is the same as for
an evicted session of the studio's own, so to ask about it would stop every script that serves those. The changelog says to release such marks together.

**Cost.** A new field, which old programs pass on unread.

**Test.** `tests/e2e/replay/test_serving_imports.py`, seen to fail without the fix. Its last test, on a folder of e554561, is expected to fail.
