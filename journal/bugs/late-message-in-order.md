# On a perfect network, a slow client's messages were called late
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** At 15 frames a second, `clients` called 10 of 20 messages late. Each had come before any later step was drawn.

**Cause.** The message was compared with the step that its frame went on to show.

**Fix.** It is compared with what the frame before had put on the screen.

**Cost.** None.

**Test.** `Matcher.AMessageIsNotLateForComingInAFrameThatTakesInTwoSteps`, seen to fail without the fix.
