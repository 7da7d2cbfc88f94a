# A check took a pointer into an array for a list of one
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A patch that fixed only element 0 was proved, by a check that looped over a plain pointer to a global or member array. `p[3]` of a
global array was `nil`. The new test also found that a pointer to a struct's first array read the whole struct as elements.

**Cause.** A pointer that starts no heap array had a size of 1, and only a heap block had further elements.

**Fix.** `#` and `each` are an error unless the pointer's block or global has room for just one, or it leads to a struct's field. An index reaches to the end of a global too.
A block that fits a struct which starts with such an array is that array only if nothing else names it.

**Cost.** A check that loops over a pointer to one small value on the heap is an error too: nothing tells it from an array.

**Test.** `tests/e2e/checks/test_check_meanings.py::test_a_pointer_into_an_array_is_no_list_of_one`, seen to fail without the fix.
