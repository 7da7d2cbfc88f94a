# A drain leaves a session's unmarked screenshots, frames and reports behind
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** After three drains, `clients` went from 7 screenshots kept and 1 dropped to none of either.

**Cause.** Only the build, bases and log were copied, and only if they lacked copies. Clients' pieces are on one recorder.

**Fix.** Once a draining recorder has closed, the gateway has it hand these pieces to another, and the drain waits for that.

**Cost.** A drain moves more. The recorder that is drained must be new.

**Test.** `Membership.ADrainMovesWhatClientsSentThoughTheLogHasItsCopies` in `src/gateway/membership_test.cpp`.
