# A check reads a derived class's member where the game reads its base's
Kind: verdict. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** `Unit` and `Boss` each have `hp`. The game set `unit->hp` to 0, and `expect(w.unit.hp > 0)` passed.

**Cause.** A check follows a pointer to the whole object, and takes the outermost member of a name.

**Fix.** None was tried in this round.

**Test.** Expected to fail, in `tests/e2e/checks/test_open_proofs.py`: `test_a_check_reads_the_member_that_the_game_reads_through_a_base`.
