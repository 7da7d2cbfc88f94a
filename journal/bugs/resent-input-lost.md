# `clients` called inputs lost that the room had applied
Kind: verdict. State: fixed.

**Found by** a model tester, with a client that repeats each input in its next three packets.

**How it showed.** Three of every four sendings were "lost", and an input was said to have left after it was applied.

**Cause.** Only the sending nearest to the applied step was paired with it.

**Fix.** Sendings of one sequence number and content, with under 90 steps between them, are one input, which left the first time.

**Cost.** A client that restarts within 90 steps and sends the very same input is taken to have sent it again.

**Test.** `Matcher.AnInputThatIsSentAgainIsOneInput`.
