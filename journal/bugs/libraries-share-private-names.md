# Libraries and modules were not linked as the loader would
Kind: wrong answers. State: fixed.

**Found by** a model tester.

**How it showed.** One library ran another's hidden method. Two that held one archive did not link (libraries-share-an-archive). A whole archive was lost (library-loses-whole-archive), and a module's archive kept its globals (modules-share-an-archive). A module had its own copy of a library's singleton (plugin-singleton-split). Reloading reset the server's singleton and not the module's thread-locals (module-reload-wipes-engine-state, module-reload-keeps-thread-locals). The wrong `game.so` ran (namesake-module-is-opened).

**Cause.** `tickrec-link` imitated the loader in two ways, and dropped each `-l` and most linker options.

**Fix.** The first link asks the linker what it read, and notes those files by path. One function joins a library or a module with its own options, and one decides which names are shared. Modules are linked last, so the program's copy wins. A module is known by enough of its path. The same trace now gives the digests: the earlier guess took an unused archive beside a shared library, and missed one inside a `-Wl,` word.

A second tester found five links that this first broke, and a silent clash with a name that the program hides. Those are mended, and that clash is refused again.

**Cost.** `-init`, `-fini` and a library's linker script are refused. A module that is opened from another folder than the one that was named is still taken for it, if no other module has its name.

**Test.** `tests/e2e/servers/test_linking.py`.
