# `inspect`, `history` and `each` left out virtual bases, and all but the first element of some heap arrays
Kind: verdict. State: fixed.

**Found by** a model tester, who changed such values in a known step.

**How it showed.** `history` listed no change for a virtual base's field, `new T[n]` where `T` has a destructor,
`shared_ptr<T[]>`, or an array of under 32 bytes more than one element.

**Cause.** A virtual base's place was not read. An array was only known at the start of its block, where a count comes
first if `T` has a destructor. A smart pointer stood for one value.

**Fix.** Debug information names the word of the vtable that leads to a virtual base. The count before an array, or the one that
`make_shared` puts after it, gives its exact length. A smart pointer that is declared for an array is a list. A small block is a
list once it has more than zeros after its first value. Such bytes may as well be the rest of a struct, and a count a struct's first
member, so there the pointer must also be the first route to the block. Ruling out every struct that could be there was tried
first, and hid a real array. In a check a pointer still compares and calculates as the one value that it points to.

**Cost.** `inspect` shows a list where it showed one value. A pointer in doubt costs a search of the world's types in that step.

**Test.** `tests/e2e/replay/test_named_values.py::test_inspect_shows_all_of_a_value`, seen to fail without the fix, and
`tests/e2e/replay/test_hidden_parts.py`.
