# `rebuild` says that it has every change, and lacks one
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** Three of five keepers drained the two that were down, took an edit, and were lost. A rebuild from the two said that nothing was lost.

**Cause.** It counted witnesses against the full quorum, but a bare majority can take silent keepers' seats away.

**Fix.** It says so only if at least half the keepers answer with whole copies.

**Cost.** A rebuild from one of three keepers, or two of five, now always says that changes may have been lost. Those cannot tell.

**Test.** The test of `Rebuilding` that rebuilds from one survivor, which expected the opposite.
