# An output option replaced a pipe, a link or a device with a file
Kind: loss. State: fixed.

**Found by** three model testers.

**How it showed.** A pipe's reader got nothing, and a link's file kept its old content. As root, `--junit /dev/null` would have replaced the device.

**Cause.** Two copies of "write a draft, and rename it" renamed over anything.

**Fix.** One `OutputFile` serves every command. It follows links, and writes to whatever is not a plain file in place. `export` refuses its own standard output, where its last line would spoil the archive.

**Cost.** None.

**Test.** `tests/e2e/replay/test_output_files.py::test_a_link_is_followed` and `test_a_pipe_is_written_to`, seen to fail without the fix.
