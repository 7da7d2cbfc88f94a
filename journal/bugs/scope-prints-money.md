# A re-run crashed or diverged if one side of a scope filled a cache of the other's locale
Kind: re-run. State: fixed.

**Found by** a model tester, on the change that carries a stream's locale in the world.

**How it showed.** The world gave `std::cout` a locale, and an `OutsideWorld` scope printed `std::put_money`. Or a scope gave it one, and the world was the first to print a number.

**Cause.** A locale allocates each cache at its first use. Only the cache for numbers was made in advance, and only for the world's locales.

**Fix.** Whoever gives a standard stream a locale now makes its caches for numbers and for money. The same tester saw a scope keep the result of `xalloc` in a static of the world. That is a value from a scope in the world, which [the rules forbid](known-2-state-outside.md), and it diverged in e554561 too.

**Cost.** Games must be rebuilt.

**Test.** `tests/e2e/replay/test_process_state.py::test_a_scope_and_the_world_may_share_the_cxx_runtime`, seen to fail without the fix.
