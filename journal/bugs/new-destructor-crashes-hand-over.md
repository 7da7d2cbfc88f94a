# A patch that only adds a destructor is said to crash
Kind: verdict. State: open.

**Found by** a model tester.

**How it showed.** `delete[]` read a count that the held array lacks, and a `std::function` looked on the heap for a callable that was in place. A hasher that lost its `noexcept` gave a false "Differs".

**Cause.** `Matches::match` leaves out whether a type is trivial, which changes how the C++ ABI and the library store it.

**Fix.** Not tried yet. See [a retyped pointer](retyped-pointer-keeps-address.md).

**Cost.** None.

**Test.** `tests/e2e/test_counterparts.py::test_an_array_whose_elements_gain_a_destructor_is_not_handed_over_as_it_is`, expected to fail.
