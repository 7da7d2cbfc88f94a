# With no gateway, F8 is refused though three machines have room
Kind: wrong answer. State: open.

**Found by** a model tester.

**How it showed.** Of 43 recorders, three had room. A quarter of the presses were refused as `shares_uneven`.

**Cause.** A placement gives the best of the stretches of the ring that it has tried, and a press gives up after 32 recorders.

**Fix.** None yet. Putting those with room from every stretch that was tried ahead of the full ones left 4 of 16 presses refused, as before, so it was undone.

**Cost.** None.

**Test.** None yet.
