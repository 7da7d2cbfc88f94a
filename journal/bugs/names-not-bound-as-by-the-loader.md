# Names were not bound, nor libraries loaded, as by the loader
Kind: wrong answers. State: fixed.

**Found by** a model tester (hidden-in-program, version-script-program, lib-and-module, symver, `--icf`), and by `tests/generated/servers`.

**How it showed.** A server did not link if its program hid a name of a library. A library that was also opened was set up twice. A module's own library was set up with the program, and never reset.
Libraries that did not need each other were set up in the opposite order. `dlsym` gave the program's function for the module's. A library took a member from an archive, where its first link had found the name in another library.

**Cause.** One list of offered names served all files, but the loader has a scope for each module.

**Fix.** `cmake/bind_names.awk` looks each name up in its file's scope. A definition that cannot keep its name is renamed for the link, and gets it back afterwards. Each file is joined once, by its real path, and a module's row lists what is loaded with it.
Making names local was not enough, since another library may need them. Reading the hidden names from the program's symbols missed those that LTO had removed, so its objects are read too.

A second tester found seven faults in this. A static of the program counted as a hidden name, so a library's global lost its own, and a patch to it was "Equivalent" (false-equivalent-new-mark). A copy of `stdout` counted as an old version (static-lua-older-version). Modules were closed before the libraries' destructors (exit-dlsym-null), and `atexit` did not go by the module (atexit-in-module-library).
A library that two modules need was bound to the first that was named, even if that was never opened. And its row in the runtime's table made an unchanged build differ from a mark of 0.2.0. Those are mended. So are [old-mark-two-libraries](old-mark-two-libraries.md), [second-module-singleton](second-module-singleton.md) and most of [library-of-two-modules](library-of-two-modules.md).

**Cost.** Linking runs a few more `nm` and `objcopy`.

**Test.** `tests/e2e/servers/test_linking.py`, from `test_a_library_does_not_get_a_name_that_the_program_hides` on, and `test_generated_servers.py`.
