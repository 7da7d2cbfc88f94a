# `status` was quiet while no recorder could be called
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** Recorders with a wrong `advertise` were "3 of 3 up", and F8 stayed pending.

**Cause.** "Up" meant only that reports arrived.

**Fix.** A gateway pings five recorders each heartbeat, and warns of those that fail five times running, or answer with another id. It cannot know of a firewall that stops only rooms.

**Cost.** Five calls a second.

**Test.** `Operations.ARecorderThatReportsButCannotBeCalledIsWarnedOf`, seen to fail without the fix.
