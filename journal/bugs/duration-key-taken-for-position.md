# A duration was taken for a position in the game's map
Kind: verdict. State: fixed.

**Found by** a model tester. The fix that makes a duration a table's key by its value caused it.

**How it showed.** `expect(w.due[w.now] == nil)` passed, though the `std::map` had that key. Also, `w.mask ~= "\200"` passed for a `uint8_t` of 200,
and `w.target ~= 0` was an error while a variant held a pointer.

**Cause.** Every key becomes its value before anything knows what it indexes, and a map reads as a list. The letter was compared as a signed `char`.
The variant's exemption was looked for on the pointer's target.

**Fix.** The last key is noted if it was a duration, and the game's lists refuse it. The letter is compared both ways, and the pointer is asked too.
A model tester then showed that a sum, as in `w.due[w.now + w.delay]`, is a plain number. So an index past the end of a map or a set is an error if it is one of its keys, as an id may be.
That missed the tester's own case, whose key equals the size: a loop over positions stops there. It is now an error too if the keys are durations and the check calculates with such.
An index that is written as a field, as in `w.scores[hit.id]`, is an error wherever a key and a position would find different entries, since a game seldom keeps a position in a map.
Any other index up to the size is still a position. Refusing those was weighed, but `w.due[0].first - w.now` is a right check, and a sum is a plain number that nothing tells from its 0. Nor is a variable that holds an id told from a loop's counter.

**Cost.** A field that is a position in a map needs `+ 0`. Two more registry writes for each `[]` in a check, and one walk of a map in each step that indexes past its end. A walk for each such index ran a check out of time, as a model tester showed.

**Ended by** [typed values](../typed-values-in-checks.md), which replaced those guesses. A map has no `[]`, but `get`, `has` and `at`.

**Test.** `tests/e2e/checks/test_check_meanings.py::test_a_key_below_a_maps_size_is_no_pass`, and `test_check_types.py`.
