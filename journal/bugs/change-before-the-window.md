# "No difference" was said of a patch that changes steps before the window
Kind: verdict. State: fixed.

**Found by** the project's own review, and shown by two model testers in a world of 40 MB.

**How it showed.** "No difference", with exit code 0, for a patch that acts only in step 200, or whose constructor reserves a hash
table and so changes the window itself.

**Cause.** To save time, only a world under 4 MiB played its whole session. A mark after 20 minutes played 30 steps.

**Fix.** Every world plays from step 0 before that verdict. If steps stay untried it is `inconclusive`, and names both values of
`--from` that settle it. That is not so if the user chose the start, by `--from`, `--afresh` or an export, or asked about a check,
or gave the very bytes of the recorded build. Evicted steps cannot be tried. `differs` still names the first step of the window
that differs.

**Cost.** A patch that changes nothing in the window costs a replay of the session so far, up to 20 minutes of it.
For a mark two minutes into an Ashfall room of 64 players, one run on a busy machine took 4.7 s where it had taken 1.1 s.
On a later mark, `rerun` exits 5 and `batch` 125 where they exited 0.

**Test.** `tests/e2e/patch/test_earlier_steps.py`, seen to fail without the fix.
