# A leak that was put off by one join was proved, if that player stayed
Kind: wrong answers. State: fixed.

**Found by** a model tester, as joiners-leak-proved.

**How it showed.** A player joined, was refused a seat, and pressed F8. A patch that added one seat was "Fixed".

**Cause.** A player who does not leave in the window joins only once in a long play.

**Fix.** If such a player joins in the last second before the failure, one more long play has it leave as each lap ends.

**Not chosen.** Doubting every proof whose failing step has an action that the long plays have only once, which would refuse the true fix too.

**Cost.** One long play, for such a mark.

**Test.** `tests/e2e/checks/test_obligations.py::test_and_the_join_of_one_who_is_still_there_at_the_mark`.
