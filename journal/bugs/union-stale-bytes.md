# What a union's other member left behind is a difference
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A false "Differs" for a patch that clears a union before it sets a short member.

**Cause.** Nothing says which member is in use, so all of a union's bytes are compared.

**Fix.** None can tell the two cases apart. Take `union { int key; int place[2]; }` beside a `kind` of 2, with a second word of 7 in one world and 0 in the other. If 2 means `key`, the state is the same, and if it means `place`, it differs. The worlds and the debug information are the same in both games. Doubting every byte past the shortest member would make most true differences in tagged unions inconclusive. A `std::variant` is compared rightly, and `--ignore` leaves a union out.

**Cost.** None.

**Test.** `tests/e2e/patch/test_false_differences.py::test_what_a_unions_other_member_left_behind_is_no_difference` is expected to fail.

**Closed** by [verdicts from exact evidence](../verdicts-by-graft.md). The answer that was left is true of what is stored, and its test now asserts it.
