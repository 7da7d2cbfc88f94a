# Suspicions that did not repeat, and limits of trust that stay

**Memory that creeps.** A gateway's heap once went from 84 to 98 MB in 12 minutes. In simulated time, a cluster stored a session and saved, edited and
released a mark every second, with budgets that were soon full. What stopping a server freed was its heap:

| After | Gateway | Recorder |
|---|--:|--:|
| 45 min | 2.18 MB | 1.51 MB |
| 90 min | 2.18 MB | 1.48 MB |
| 180 min | 2.18 MB | 1.48 MB |

So nothing there grows with age. The first run's sessions were still accumulating, which would explain it. This says nothing of real sockets or of HTTP.

**The mark that was never traced** ([repair](repair.md)) needed three copies to go. A model tester did not see it again in 2,161 marks, so there is
nothing new to go by.

**Slow searches after overload, on 1,000 machines,** were not tried again: that needs such a fleet.

**Limits of trust** that the manual states were weighed, and stay:

| Limit | Why |
|---|---|
| A server's certificate cannot be revoked | Whoever has it also had a server's token, and so all the data. A new `init` ends it, and keeps the data. To check dates would let a wrong clock stop recording |
| What a game reads is stored unencrypted | Every engineer must be able to re-run it, so each would have the key |
| `doctor` runs a build with no sandbox | Only the file that its user names, never one from a recording. It has to compare that run with a sandboxed one |
| The stack canary is fixed | A random one would get into the world, and change its hash |
