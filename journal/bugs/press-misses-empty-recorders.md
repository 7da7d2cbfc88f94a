# With no gateway, F8 was refused though three machines had room
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** In `press-misses-empty-recorders`, three of 43 recorders had room. A quarter of the presses were refused as `shares_uneven`.

**Cause.** A placement gives the best of some stretches of the ring, and a press gives up after 32 recorders. The others were not "full" either, only too full for that mark.

**Fix.** For a caller that has tried twelve recorders, the placer surveys the fleet for those with the most free bytes. The case had 0 of 16 refused. Putting those with room from every stretch first had left 4 of 16 refused.

**Cost.** While a fleet is nearly full and has no gateway, each recorder that places rooms may make one survey in 3 s.

**Test.** `WithoutGateways.APressFindsTheOnlyThreeOfALargeFleetThatHaveRoom`.
