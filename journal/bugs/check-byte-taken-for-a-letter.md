# A check's count by a byte is an error if the table has a one-letter field
Kind: promise. State: fixed.

**Found by** a model tester. The refusal of [a key in another spelling](check-keys-of-another-spelling.md) caused it.

**How it showed.** `counts = {n = 0}; counts[w.hp]` is an error when a `uint8_t` happens to be 110, the code of "n".

**Cause.** A byte may be a letter.

**Fix.** None. It is the very look-up of `({n = true})[w.tile]`, where the byte is a letter and a miss would be a false pass.
A table that has a number as a key is already let through, and nothing else tells the two apart.

**Cost.** Such a check needs `rawget`, as the error says.

**Ended by** a decision, in [typed values](../typed-values-in-checks.md): one look-up cannot have two results, so the error stays, as a rule of the manual.

**Test.** `tests/e2e/checks/test_check_meanings.py::test_an_enum_or_a_char_is_not_missed_as_a_key` has the error, and the test after it `rawget`.
