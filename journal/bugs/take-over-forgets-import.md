# `--serve` did not ask before it ran a session that had taken an import over
Kind: access. State: fixed.

**Found by** a model, reading the code.

**How it showed.** A mark of such a session had the stranger's build, and was served unasked.

**Cause.** The new session said nothing of where its build came from.

**Fix.** The command tells the server's uplink, which sets `imported_build` in the session. That keeps honest users from mistakes. A hostile build that was trusted once has had the room's token.

**Cost.** A session that took over a file needs `--trust` too.

**Test.** `tests/e2e/replay/test_serving_imports.py::test_a_session_that_took_an_import_over_is_not_trusted_either`, seen to fail without the fix.
