# The checks after the last fixes

Each was run once, on one computer of 32 cores. 51be3139 is the last change to the product. It differs from 4b068f9b only by
[one more survey in a look-up](bugs/new-registrar-hides-a-widening.md), which the simulation showed to be needed.

| Check | On | Result |
|---|---|---|
| The audit, with e554561 as released | 51be3139 | `long` and `upkeep` passed. **`outage` and `engines` failed,** as below. No mark was lost, and no re-run was inexact, in 49,848 |
| Seeds 0 to 9,999 | 4b068f9b | **One failed,** 1647 |
| The same | 51be3139 | All passed |
| `./run fuzz` | 51be3139 | 17 fuzzers for a minute each found nothing |
| `./run sanitize` | 4b068f9b | No report |
| A model tester's record of two loads, with 2,519 marks and 86 faults | 4b068f9b | Of 143 promises, 134 and 135 were kept, many checked only in part, and **8 and 7 broken.** One was not checked |
| The README's two commands, in a minimal Debian 12 | 4b068f9b | The demo passed. **Three tests failed:** two for [a missing package](bugs/tests-need-libc-symbols.md), and [one of the page](bugs/focus-test-failed-once.md). The debugger's tests passed there with that package. Lint was run there only on some files |
| The reference workload | 4b068f9b | See [the costs](cost-of-the-fixes.md) |

**The audit's failures.** In `outage`, 475 of Brawl's 2,700 steps were 2 ms slower than unrecorded, and 228 faster. One step of 46,896 in light rooms had 2,067 µs added.
In `engines`, one comparison of 461 was `inconclusive` where the check wants `identical`. It began 0.2 s before every recorder lost power, and said that the earlier
steps were not in reach. Asked again, it was `identical`. The check was left as it is.

**The record's broken promises.** A [release by age](bugs/fast-note-does-not-keep-a-mark.md) took 18 young marks under three wrong clocks and a lost disk.
[An edit that a partition delayed](bugs/given-up-request-carried-out.md) undid a later one. [A restored holder](bugs/restored-holder-opens-a-released-mark.md) opened a released mark.
[The smaller side of a split](bugs/smaller-side-shows-old-facts.md) showed old facts. And presses were refused as `share_full` at 76% of the shares, and as `flooding` at 46%,
while too few machines had room. The manual had that condition only for the first, and now has it for both.
