# A harmless patch "Differed" in a block that Boost.Asio had freed
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** The patch added an unused field to a server. The difference was two places within functions, in Asio's cache of freed blocks.

**Cause.** Asio writes a size over the first byte of a stale address. Untyped words that led into different functions were a certain difference.

**Fix.** One that leads into the middle of a function is only a doubt. The tester's patch is now `equivalent`. Another may be `inconclusive`, since nothing shows that the block is free.

**Cost.** A label's address that really differs, in untyped memory, is `inconclusive` too.

**Test.** `test_what_is_left_of_a_functions_address_is_no_certain_difference` in `tests/e2e/patch/test_leaking_patches.py`, seen to fail without the fix.
