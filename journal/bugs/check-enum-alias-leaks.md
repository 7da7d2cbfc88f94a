# An alias in one enum made two names equal in every enum and text
Kind: verdict. State: fixed.

**Found by** two model testers. The fix of [enums' other names](check-atomic-is-always-true.md) caused it.

**How it showed.** With `Goal {None, Idle = None}`, a check found `Anim::None` equal to "Idle", and a false fix was proved.

**Cause.** An enum reads as a plain text, so that it works as a key. `==` knew the aliases by their texts alone.

**Fix.** The check keeps the enums that it has read. Two names are equal if they are one value in all of those that have both.
If they are one in some and not in others, or a text of the world has been one of them, that is an error which names `rawequal`.
A text cannot say where it was read: Lua keeps one copy of each, and an object in its place would be another key.

**Cost.** Such a check must compare with `rawequal`.

**Test.** `tests/e2e/checks/test_check_meanings.py`, seen to fail without the fix.
