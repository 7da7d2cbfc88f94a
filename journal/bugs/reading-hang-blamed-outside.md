# A hang that went on reading was blamed on something outside the game
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** An endless loop drew from `random_device`. Its mark re-ran as identical, and was verified.

**Cause.** The mark has the step as it was after 10 s. A quicker re-run asked for more, and that was taken to show that it had passed the hang.

**Fix.** If the step has read anything in its last 5 s, its record is noted as cut short, and such a re-run is `inconclusive`. Noting every hang would have lost the true answer for a step that is stuck outside the game. A loop that reads more seldom than that is still taken for stuck.

**Cost.** None.

**Test.** `test_stalls.py::test_a_hang_that_goes_on_reading_is_not_blamed_on_the_outside`.
