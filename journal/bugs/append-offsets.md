# A descriptor that appends had the wrong position, and could overwrite its file
Kind: loss. State: fixed.

**Found by** a model tester, as 13 of 239 random sequences of file calls that differed from a plain program's. A second such test traced them.

**How it showed.** `lseek` and `read` after an append gave other results. After `F_SETFL` had cleared `O_APPEND`, the next write landed on earlier bytes.

**Cause.** The position after an append is asked for only when it is needed. A `pwrite`, an empty write and `F_SETFL` each spoiled it first. A write-only descriptor was always said to be at the file's end. And duplicates each remembered flags that they share.

**Fix.** The position is settled before those calls, and an append moves the machine's descriptor itself. A write-only stream, and any such file of an engine that owns its memory, is still said to be at the end.

**Cost.** Games must be rebuilt. Once a game has changed a descriptor's flags, each use of a file costs one more system call.

**Test.** `tests/e2e/replay/test_file_calls.py::test_random_calls_on_descriptors_give_what_they_give_a_plain_program`. Before the fix, 137 of 200 sequences like it differed.
