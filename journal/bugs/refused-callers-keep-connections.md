# A server kept the connection of a refused caller that had gone
Kind: promise. State: fixed.

**Found by** the audit's outage run, with a model tester's check `servers_keep_no_connections_of_callers_that_have_gone`.

**How it showed.** Three recorders had 128 to 135 connections 30 s after the storm, against 76 before it. The next run passed that check. With each socket's state written down, it still showed up to 49 in `CLOSE_WAIT` on one recorder, each for about 20 s, from the machines whose visitors try bad tokens.

**Cause.** A caller whose greeting is refused is left open for 20 s, so that it gets the reason. It was no longer read, so its going was not noticed. The first guess, that live rooms had gathered on those recorders, was wrong.

**Fix.** Such a connection is read on, and what comes is thrown away, so it ends when the caller goes. Reading its frames would let a stranger hold memory.

**Cost.** A refused caller that keeps sending is read for up to 20 s.

**Test.** `Rpc.ARefusedCallerThatHasGoneKeepsNoConnection`, seen to fail without the fix.
