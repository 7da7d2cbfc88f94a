# A press from another thread, during the step that met an obstacle, was shortened with no reason
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** The answer was SHORTENED with an empty reason.

**Cause.** The reason came from the press, which was made before the room knew of the obstacle.

**Fix.** It comes from the hold, which has the log of that step.

**Cost.** None.

**Test.** `Marks.APressDuringTheStepThatMeetsAnObstacleSaysSo`.
