# `inspect`, `history` and `each` leave out virtual bases, and all but the first element of some heap arrays
Kind: verdict. State: open.

**Found by** a model tester, who changed such values in a known step.

**How it showed.** `history` lists no change for a virtual base's field, `new T[n]` where `T` has a destructor,
`shared_ptr<T[]>`, or an array of under 32 bytes more than one element.

**Cause.** A virtual base's place is not read. An array is only known at the start of its block, where a count comes
first if `T` has a destructor. A smart pointer stands for one value.

**Fix.** Not tried yet. A small block's other bytes may as well be the rest of a struct, and showing it as a list would
change what checks of such pointers read.

**Cost.** None.

**Test.** `tests/e2e/test_named_values.py::test_inspect_shows_all_of_a_value`, expected to fail.
