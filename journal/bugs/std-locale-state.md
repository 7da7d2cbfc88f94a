# A mark never re-ran if the game set up a locale, a handler or a standard stream
Kind: re-run. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** `std::locale::global`, streams that keep a facet, a facet or an `xalloc` first used late, `set_terminate`, `cin.rdbuf`, and `imbue`, `iword`, `tie` or `sync_with_stdio` on the standard streams each gave a saved mark that diverged or aborted.

**Cause.** All of libstdc++'s globals lie outside the world, yet the world's contents depend on them.

**Fix.** The world has a global locale and an `xalloc` counter of its own. Handlers, the facets' counter and the streams' pointers are copied to it between calls, where a hand-over corrects them. The classic facets' reference counts are pinned. Formats and `iword`s of all eight streams are logged, since a logger's thread may change them. `sync_with_stdio(false)` does nothing. A locale that is given to a standard stream gets its cache for numbers at once, or a scope would allocate that outside the world. Those for money and times still come at first use. A model tester found that what a logger set up in a scope then reached the world. A scope's handlers, buffers, ties and `xalloc` are now the process's. We did not move libstdc++'s objects into the world, as the process's own streams point into them. The list came from `nm` on `libstdc++.a`. Of what it shows, the GNU pool allocators and message catalogues are still outside.

**Cost.** Games must be rebuilt. Scopes and `draw` do not see the world's global locale, since to use it is to write it.

**Test.** `tests/e2e/replay/test_cxx_state.py::test_locales_and_facets_stay_as_they_were`, `test_the_standard_streams_stay_as_they_were_set_up` and `test_handlers_stay_set`, seen to fail without the fix.
