# Every server scanned its whole world after every step
Kind: speed. State: fixed.

**Found by** a model reviewer, in Minetest: 1,453 of 1,484 steps were scanned.

**Cause.** The runtime asks whether there is AVX with an `xsave`, as each step starts. A store of more than a card counted as unknown, though this one's address is fixed and outside the world.

**Fix.** Such a store gets no mark if its address is fixed, and neither it nor the next megabyte is in the world. Asking only once would have left the same trap for the next such store.

**Gain.** A server with a 130 MB world that writes 200 words a step, for 300 steps: 5.4 s of user time before, and 0.85 s after. What the tick thread adds to a step went from 150 to 200 µs at the median. One run each, on a busy machine. A server must be linked again to get it.

**Test.** `src/game/instrument/decoder_test.cpp`.
