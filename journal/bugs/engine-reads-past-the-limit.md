# An engine that has read too much needs its session's start
Kind: re-run. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** An `OWN_MEMORY` engine's static read 70 MB. Its mark is played from step 0, so it cannot re-run once the start is gone.

**Cause.** A mark keeps only [so many of the answers](../first-answers.md) that a restored process may ask for again.

**Fix.** The limit has been raised twice. Any limit leaves this.

**Test.** Expected to fail, in `tests/e2e/replay/test_open_reruns.py`: `test_an_engine_that_has_read_too_much_needs_no_start`.
