# Renaming or moving a server's local hid a change to it
Kind: wrong answers. State: partly fixed.

**Found by** the generated servers of `tests/generated`, in their first 24 cases.

**How it showed.** "Equivalent" for a patch that renamed a local of the main loop and gave it other values. So it was for one that exchanged two locals' places, and pointed to the other one.

**Cause.** Only locals of one name and type in both builds were compared. Two pointers to a stack were equal if their bits were, though the builds had other variables there.

**Fix.** A local that only one build declares is paired by its last name, or else by its order among those of its thread and type, or with a global of its name. A difference in such a pair is a doubt that names the step. So are several that cannot be told apart.
After a play from step 0, pointers to a stack go by the variables that they lead to.
A compiler drops a local that never changes. If the other build then changes it, that is a doubt, as it is for a static.

**What stays.** A local that is renamed and also gets another type looked like new state, and [now goes by its values](renamed-widened-local-equivalent.md). The first fix took all numbers for one type, and a model tester's harmless edits became `inconclusive`.
One that is dropped and also renamed or made static still looks like new state. The generated servers had such cases by chance, and their parts were changed so that the original's value varies.

**Cost.** A patch that removes a local of a waiting function, and adds an unrelated one of that type, is `inconclusive`.

**Test.** `tests/e2e/servers/test_moved_locals.py`.
