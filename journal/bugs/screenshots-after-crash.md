# `clients` left stored screenshots out, and did not say so
Kind: wrong answer. State: fixed.

**Found by** a model tester's record check.

**How it showed.** 16 of 48 recorders crashed for 25 s. A minute after they were back, `clients SESSION --list` said "0 kept, 0 dropped" of up to 3 sessions in 50, whose screenshots were all stored.

**Cause.** A look-up stopped once registrars had named three holders, and surveyed only if the log had a gap. Screenshots have one copy, and nothing shows that one is lacking. A registrar that has restarted may not know its holder.

**Fix.** Registrars are a hint, so no answer that claims every piece may rest on them. A command that wants every piece asks every recorder, and counts the silent ones, as it always did in a small fleet. That covers `clients`, `export` and copies of a session.
A gateway's index would be cheaper, but it may lack the last seconds' holders.

**Cost.** One call to each recorder for such a command. Re-runs do not pay it.

**Test.** `LookUps.EveryPieceIsFoundThoughTheRegistrarsLackItsOnlyHolder`.
