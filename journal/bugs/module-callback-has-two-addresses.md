# A module's function has another address in its library than in the module
Kind: wrong answer. State: partly fixed.

**Found by** a model tester.

**How it showed.** Two modules define a plain function. Their library has it in a table, and also takes its address in code. In the live recorded server, that address is unequal to the module's own, and nothing says so.

**Cause.** `slot_to_fill` in `late_bindings.awk` gives the library the address of its jump. The address taken in code was right before 09d12f04, so this is a regression of [a repair](library-of-two-modules.md).

**Fix.** Each module that defines the function and takes its address gets a slot too, which the library fills as it is loaded. The module that loaded it gets the library's jump, which leads back to that module. Every other gets its own function, as under the loader.
To give all modules the jump was rejected: a call through the second module's pointer would then reach the first's function.

**What is still open.** An address in the module's own data is a constant, and cannot follow a slot. Nor is it shared with a second library that has the function in a table, or by a module that other modules need.

**Cost.** Servers must be linked again. Such a module's calls of the function take up to two more jumps.

**Test.** In `tests/e2e/servers/test_module_loading.py`: `test_a_function_in_a_librarys_table_has_one_address`, whose fourth case was an expected failure and whose last is one, and `test_only_the_module_that_loaded_the_library_shares_that_address`.
