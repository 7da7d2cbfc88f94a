# Running as pods

Game servers usually live on Kubernetes, and tickrec had only a systemd unit. No Kubernetes or image registry was at hand,
so the manifests' containers run in namespaces (`tests/e2e/install/test_pods.py`, 26 s on a busy machine). The product needed no change.

## What each line is for

Each was taken out by itself.

| Without | The test finds |
|---|---|
| `run-room` | The crash test fails: the uplink dies with process 1 |
| The `hostPath` volume, with an `emptyDir` in its place | A killed pod's press is never listed |
| A recorder's `TICKREC_MACHINE` | The recorders are not listed on their nodes |
| A recorder's `TICKREC_ADVERTISE` | The cluster never becomes whole, since a pod's bare host name does not resolve |

## Choices that were reasoned, not measured

- **A delay in the readiness probe, not `minReadySeconds`.** `/health` can pass while DNS still gives the old address. Both would slow a rollout, but a disruption budget looks only at readiness.
- **No liveness probe.** A recorder's `/health` fails while it checks its disk or is full, and a gateway's while it catches up. A restart would make each worse.
- **Workers as a DaemonSet, not in the recorders' pods.** They then use game nodes' spare time too, and restart without the recorders.
- **A node's folder for unsent sessions, not a claim.** A Fleet has no claim for each pod, and nobody would mount it again. The price is that Pod Security's baseline refuses the pod.
- **`run-room` for `tickrec record` too.** That leaves 5 s after a `SIGTERM` which follows its server's end, and Agones deletes a server soon after its health pings stop.

## Checking the schemas

`kubernetes-models` is on npm, with validators and types. Its validators look only at known fields, so a misspelt one would pass.
The TypeScript compiler, which lint already has, refused a wrong name, a wrong enum and a wrong type, and takes 1.4 s for all the manifests.
Version 5 needs Node 22. No package with Agones' schemas was found, so the Fleet's own few fields were only read against its definition.

## Wrong guesses

- The test first started containers with an empty environment. `tools/disturb` finds processes by a variable, so it would have paused none of them.
- The test first expected a killed pod to leave one mark, its press. Under `tools/disturb` it left two, and the second said "The room was killed at step 52", as the manual promises.
  An earlier kill leaves no such mark. The test now sets that one aside, and demands exactly one other, at the press's step.
