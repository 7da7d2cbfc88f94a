# A routine screenshot of the same step was shown in place of the F8's own
Kind: promise. State: fixed.

**Found by** a model tester of the clients.

**How it showed.** The thumbnail was the routine one for 11 of 12 marks.

**Cause.** Only the label inside a screenshot said whose it was, and nothing read that.

**Fix.** The piece says so too, and wins the tie in the thumbnail, the timeline and `clients`. Screenshots that are already stored keep the tie.

**Cost.** None.

**Test.** `Screenshots.ThatOfAPressIsShownInPlaceOfAnotherOfItsStep`.
