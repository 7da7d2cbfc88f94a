# `clients` did not end on a step full of one action
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** A step had 260,000 identical actions of one client, which is within the limit. `clients` had not ended after 40 s.

**Cause.** For each action, the nearest of its kind was looked for among all of them.

**Fix.** They are kept in the order of their steps, so the nearest is one of two neighbours. With 100,000 such actions, `clients` went from 51 s to 0.2 s.

**Cost.** None.

**Test.** `Matcher.FollowsAStepFullOfOneInput`. It sets no time: without the fix it was seen not to end in two minutes.
