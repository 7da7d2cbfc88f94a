# A name that two values have was silently read as one of them
Kind: verdict. State: fixed.

**Found by** a model tester, who held `rerun --build` to plain builds of the same source.

**How it showed.** With a `static int timer` in two files, one could not be reached. `door.timer` was the base's member,
not the one that hides it.

**Cause.** The first of a name was taken.

**Fix.** Statics of one name go by their file, or in C by their function, as in `lift::timer`. The plain name is an
error that lists them. A hidden member is `Entity::timer`, and two builds' members are matched by the class that
declares them.

**Cost.** A path or an `--ignore` that used such a plain name must be changed.

**Test.** `tests/e2e/replay/test_named_values.py::test_statics_of_one_name_go_by_their_files` and
`test_a_classs_own_member_hides_its_bases`, seen to fail without the fix.
