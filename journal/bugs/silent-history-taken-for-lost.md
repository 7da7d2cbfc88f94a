# Steps on a silent recorder were taken for lost, and a proof did without them
Kind: verdict. State: fixed.

**Found by** a model tester, with recorders of different sizes.

**How it showed.** Two recorders had evicted a session's start, and the third was restarting. `rerun` said that the steps were evicted or lost (exit 3), `find` said `not_found`, and `prove` proved a patch that crashes in those steps.

**Cause.** A look-up took fewer silent machines than there are copies to hide nothing, which is false once eviction has begun. And whatever plays as much as is kept never asked why the rest was absent.

**Fix.** If steps look evicted and any recorder is silent, the command asks a gateway, which knows whether that one has the session. With no gateway it is taken to. The recording notes when it has left such steps out. A proof is then `inconclusive`, and a `find` that found nothing is unavailable. To refuse whenever any recorder is silent was not built, since in a large cluster one always is.

**Cost.** While a recorder that has the session is down, and the session's start is evicted elsewhere, a proof needs `--from`. Another model tester showed that so it does if the dead one never had the session, but the gateways have restarted since: nobody then knows what it has. Giving it up ends that. A failure still stands.

**Test.** `tests/e2e/cluster/test_silent_history.py`. The first three were seen to fail without the fix, and the fourth guards the other side. The last is expected to fail.
