# A check's count by a byte is an error if the table has a one-letter field
Kind: promise. State: open.

**Found by** a model tester. The refusal of [a key in another spelling](check-keys-of-another-spelling.md) caused it.

**How it showed.** `counts = {n = 0}; counts[w.hp]` is an error when a `uint8_t` happens to be 110, the code of "n".

**Cause.** A byte may be a letter.

**Fix.** None. It is the very look-up of `({n = true})[w.tile]`, where the byte is a letter and a miss would be a false pass.
A table that has a number as a key is already let through, and nothing else tells the two apart.

**Cost.** Such a check needs `rawget`, as the error says.

**Test.** One case of `tests/e2e/checks/test_check_meanings.py::test_a_key_that_the_game_would_miss_too_is_no_error` is expected to fail.
