# A server that calls `strptime` or `statfs` cannot be re-run
Kind: refusal. State: fixed.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** F8 said that the mark cannot be re-run, and named the call.

**Cause.** Neither had a wrapper.

**Fix.** `strptime` is libc's, but for `%s`, which would ask the machine's time zone. `statfs`, `fstatfs` and `fstatvfs` use the reading of `statvfs`, which now has the file system's type. Any game may call them.

**Cost.** Games must be rebuilt.

**Test.** `test_strptime_is_as_in_utc` and `test_statfs` in `tests/e2e/servers/test_libc.py`, seen to fail without the fix.
