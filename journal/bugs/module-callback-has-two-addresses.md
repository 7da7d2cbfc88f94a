# A module's function has another address in its library than in the module
Kind: wrong answer. State: open.

**Found by** a model tester.

**How it showed.** Two modules define a plain function. Their library has it in a table, and also takes its address in code. In the live recorded server, that address is unequal to the module's own, and nothing says so.

**Cause.** `slot_to_fill` in `late_bindings.awk` gives the library the address of its jump. The address taken in code was right before 09d12f04, so this is a regression of [a repair](library-of-two-modules.md).

**Fix.** None was tried. It was found too late for a change to be tested.

**Test.** The last case of `tests/e2e/servers/test_module_loading.py::test_a_function_in_a_librarys_table_has_one_address` is expected to fail. It compares the table's entry with the module's address. Its other cases show that the library's code has the same address as its table.
