# `bisect --good HEAD~6` ended in an error
Kind: regression, never released. State: fixed.

**Found by** a model tester (`bisect-relative-good-fails`).

**How it showed.** It played everything, and then said that git knows no such commit.

**Cause.** [The search for an older bug](bisect-blames-tuning.md) looked the name up again, after HEAD had moved. So did a second search from step 0.

**Fix.** Both ends are looked up once, before any checkout.

**Cost.** None.

**Test.** `test_the_ends_may_be_named_from_head` in `tests/e2e/patch/test_bisect.py`.
