# `clients` left stored screenshots out, and did not say so
Kind: wrong answer. State: fixed.

**Found by** a model tester's record check.

**How it showed.** 16 of 48 recorders crashed for 25 s. A minute after they were back, `clients SESSION --list` said "0 kept, 0 dropped" of up to 3 sessions in 50, whose screenshots were all stored.

**Cause.** A look-up stopped once registrars had named three holders, and surveyed only if the log had a gap. Screenshots have one copy, and nothing shows that one is lacking. A registrar that has restarted may not know its holder.

**Fix.** Registrars are a hint, so no answer that claims every piece may rest on them. A command that wants every piece also asks a gateway, which has every recorder's own reports, and knows who is silent. That covers `clients`, `export` and copies of a session.
With no gateway it asks every recorder, and counts the silent ones, as it does in a small fleet.

The first fix always asked every recorder, since a gateway may lack the last seconds' holders. But 5,000 such commands on 1,000 machines are five million calls. The registrars have those seconds: they lose news when they restart, and by then a gateway has it.

**Test.** `EveryPiece.IsFoundThoughTheRegistrarsLackItsOnlyHolder`.
