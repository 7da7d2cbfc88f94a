# `--ignore`, or a function's constant, hid real state
Kind: verdict. State: fixed.

**Found by** a model tester, who held `rerun --build` to plain builds of the same source.

**How it showed.** "No difference" for a changed enemy, if an ignored struct had a `shared_ptr` or a span to it, or a
`static const` pointed to it or had it as a mutable member.

**Cause.** A part of the world kept the first route that led to it. And every difference under a function's constant was
dropped, for ever.

**Fix.** An ignored value takes with it only what it alone holds. If the game moves something out of an ignored holder,
which had the same fault, the comparison starts afresh. A pointer that may write its target does not defer to a
constant's route. Under a function's constant, only what differs in the step that builds it is the patch's constant.

**Cost.** A full comparison in a step that builds such a constant, or moves something out of an ignored holder. Such a
constant also ends the short cut by which a patched build is checked against the live room's hashes.

**Test.** `tests/e2e/patch/test_compared_state.py::test_an_ignored_value_hides_only_what_it_alone_holds` and
`test_a_functions_constant_hides_no_state`, seen to fail without the fix.
