# A look at a patch before the window showed the original's value
Kind: wrong answers. State: fixed.

**Found by** a model tester of the web page.

**How it showed.** The page said that the fix wrote 1 → 0, and the command that it offered said 63575 → 63574. `inspect --build` gave the original's value, and had no `--from`.

**Cause.** For a step before the window, a patch took over at that very step, so it had played nothing. The page and the worker each worked out again where the verdict's play had started.

**Fix.** `patch_start` is step 0 for such a step, as it is for a verdict on it. With the start gone it is the earliest kept step, and if that is the very one, the look is refused. `inspect` and `diff` take `--from`.

The page now takes that step from the report, and names it in each request and each command. That mends two more:

- A link with only `to` got a `from` too, and so asked another question than `rerun --to`.
- After a widening, an open comparison played from the new window's start.

**Cost.** Such a look plays from step 0. `--from` gives the quick one.

**Test.** `test_a_look_before_the_window_shows_the_patchs_own_past` in `tests/e2e/patch/test_earlier_steps.py`, and `tests/e2e/web/test_web_comparisons.py`. They were seen to fail without the fix.
