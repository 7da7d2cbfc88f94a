# A backup and an export exited 0 without confirmed edits
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A recorder restarted during a backup, and some edited marks were called unchanged. An export through a gateway that was cut off had old edits. A released mark was widened with no warning.

**Cause.** Whether the ledger had confirmed an answer travelled beside it, and callers dropped it.

**Fix.** `describe_confirmed` asks for up to 4 s, and then throws, unless its caller gives it a `Gaps`. `backup`, `export`, `recover`, `rebase` and verification read edits only through it. A widening and the views of workers have `ledger_confirmed`.

**Cost.** With no quorum, `export` waits 4 s and exits 3, and `recover` and `rebase` refuse.

**Test.** `tests/e2e/cluster/test_whole_answers.py`, the two tests without the ledger.

**Also shown by** export-has-old-edits, released-mark-is-widened, widening-a-released-mark.
