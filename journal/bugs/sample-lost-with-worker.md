# A new build's sample was lost with its worker
Kind: promise. State: fixed.

**Found by** a model tester, who restarted a worker.

**How it showed.** A build that diverges never got its `nondeterministic` mark.

**Cause.** A gateway took a build for sampled once it had offered it.

**Fix.** Workers report the builds that they have finished with, and a gateway offers any other again after two minutes, while a
room runs it.

**Cost.** Two new fields of `Enlist`.

**Test.** `WorkersTest.ABuildIsOfferedUntilAWorkerHasSampledIt`.
