# `diff` missed values that no path names
Kind: wrong answers. State: fixed.

**Found by** a model tester (diff-misses-held-values).

**How it showed.** "No value differs", of a change in a `std::any`, in a subclass behind a plain pointer, in an intrusive list's node, before the middle of an array, two blocks behind a `void*`, or behind a `uintptr_t`. So for a cursor that moved in a buffer.

**Cause.** It walked the named values, and looked only one untyped block further.

**Fix.** It notes the memory that it has compared. Then it goes through all that the census finds behind that, and lists other changed bytes.

**Cost.** Each `diff` takes a census of the earlier world. Bytes are listed only where the block and the pointer to it are the same at both steps. A number counts as a pointer only to a block's start, and not in an array of plain numbers.

**Test.** `tests/e2e/replay/test_whole_searches.py::test_diff_lists_what_no_path_names`.
