# An engine's static that `fread`s megabytes of /dev/urandom makes re-runs very slow
Kind: hang. State: open.

**Found by** a model tester.

**How it showed.** With 4 MiB, a re-run of 40 steps took over a minute, and `--take-over` said that the engine is not deterministic. With `read` in place of `fread`, the re-run takes 0.1 s.

**Cause.** A device's stream has no buffer, so libc probably asks for a byte at a time, and each is a reading. That was not traced.

**Fix.** None was tried. A device's readings are filed by their sizes, so to ask for more at once would leave a rebuilt patch without the answers of earlier marks.

**Test.** None. It shows only as time, or with a table that is too slow for the tests.
