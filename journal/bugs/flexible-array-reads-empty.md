# A check read a flexible array as empty
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `each` saw no element of a last `int items[]`, and an index read `nil`.

**Cause.** `Value` went by the declared size.

**Fix.** Such an array has the rest of its block. Its length is in doubt, so `#` and `each` are an error.
The first try let an array of one take in its neighbours in a vector. It is now left as declared within a container or a larger struct.

**Cost.** A check that asked for the length of such an array now gets an error.

**Test.** `tests/e2e/checks/test_silent_passes.py`.
