# A recorded server's modules and their libraries end in another order
Kind: wrong answer. State: partly fixed.

**Found by** a model that read the generated servers' comparison, which sorts those lines.

**How it showed.** In seed 1 of `libraries`, two parts printed their destructors' lines earlier than in a plain run.

**Cause.** Modules ended before the program's libraries, those with most needs first. glibc sorts all files as one list, in the order of their loading, by what each needs and whose names it has taken.

**Fix.** `loading.cpp` has one such order for `dlclose` and `exit`. ELF does not specify it, so it is that of glibc 2.36.

**What is still open.** In one of 500 new seeds, one library's destructor function still ran at another place. That was not traced. A model tester saw the same with `RTLD_NODELETE`.

**Cost.** None.

**Test.** `tests/e2e/servers/test_module_loading.py::test_modules_end_in_the_order_of_their_loading_after_the_libraries`, seen to fail without the fix. The generated servers' comparison no longer sorts any lines.
Expected to fail: `test_a_rare_graph_of_modules_ends_in_the_loaders_order`, in `test_generated_servers.py` beside it.
