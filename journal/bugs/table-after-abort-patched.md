# Constants after a call that does not return were patched as code
Kind: promise. State: fixed.

**Found by** a model tester of the fix for assembly with no size, which caused it.

**How it showed.** Assembly ended in `call abort`, and its table followed, with bytes that spell `rdtsc`. The live game read other values than a plain program.

**Cause.** What follows a call was taken for code if it decoded.

**Fix.** Not if an instruction reads it, or takes the address of its start, after any padding. One further in may be a label's.

**Cost.** An `rdtsc` just after a call, in assembly with no size that also takes that address, is not recorded.

**Test.** The case `before_table` of `tests/e2e/replay/test_instructions.py::test_an_instruction_in_assembly_with_no_size_is_given_again`, and `test_an_aligned_table_after_a_call_stays_as_it_is`, both seen to fail without the fix.
