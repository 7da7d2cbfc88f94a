# A check's `next` and `rawget` missed entries
Kind: verdict. State: fixed.

**Found by** a model tester. The fixes that [put off a step's messages](check-pays-for-unread-messages.md) and
[made a duration a key by its value](comparison-of-unlike-values-is-false.md) caused it.

**How it showed.** `for key in next, step` did not see `messages`, and `t[d] = 1; rawget(t, d)` was `nil` for a duration, so a check could pass.

**Cause.** Both fixes worked through `[]` and metamethods, which these functions go round.

**Fix.** `next` and `rawget` make a step's messages, and `rawget` and `rawset` take a key as `[]` does.

**Cost.** `next(step)` pays for the messages, as `pairs(step)` does.

**Test.** `tests/e2e/checks/test_check_meanings.py::test_raw_access_finds_what_brackets_do`, seen to fail without the fix.
