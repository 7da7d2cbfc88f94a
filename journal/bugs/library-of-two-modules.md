# A library that two modules need did not get their definitions of its names
Kind: wrong answer. State: partly fixed.

**Found by** a model that wrote [the linking of names](names-not-bound-as-by-the-loader.md).

**How it showed.** Both modules overrode a function of the library, which went on calling its own. If it had none, the link was refused.

**Cause.** The answer depends on which module loads the library, and every name was bound as the server was linked.

**Fix.** A name on which two modules disagree gets a slot, which stands for its entry in the GOT and is filled as the library is loaded. The library then keeps that module loaded, as under the loader.
With `RTLD_LAZY` it does so only once it has made the call: to bind at once would have kept modules that a plain server reloads. Slots are outside the world, or a grafted patch would inherit the original's.

A copy of the library for each module was rejected, since the second module must use the copy that the first has loaded.

The generated servers no longer avoid such graphs. They then showed that a library lacked an archive's member which its first link had taken only for another library's sake. That is mended too.

A model tester then found that a function in the library's data had the address of its jump, and its own in the library's code (library-function-has-two-addresses).
If it is inline, all now use the library's. Any other has its jump's address throughout the library.

**What is still open.** A module that overrides such a function has [another address for it in its own tables](module-callback-has-two-addresses.md). A thread-local, or a variable whose address is in the library's data, is the library's own in all of them. Its address would have to be written into constants, or into the offsets of thread-locals, which lie outside the world.

**Cost.** Such a call takes a few more instructions.

**Test.** In `tests/e2e/servers/test_module_loading.py`: `test_a_library_takes_names_from_the_module_that_loaded_it`, seen to fail without the fix. `test_a_library_takes_a_thread_local_from_its_module` is expected to fail, and so is the last case of `test_a_function_in_a_librarys_table_has_one_address`.
