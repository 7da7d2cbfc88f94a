# Shortening the whole test run

**The problem.** `./run test` took 25 minutes on 32 cores. It built twice, ran the unit tests, and only then ran the end-to-end tests, on 16 workers.

At bddffc7f those took 258 minutes of processor time, and 19 by the clock on a busy machine. Tests that compile games were 70% of their summed time. With the builds, the unit tests and a first lint, the run needs
about 450 processor minutes, so 32 cores cannot do it in under 14.

| Option | Finding | Taken |
|---|---|---|
| Run all kinds side by side, with three eighths of the cores for tests of clusters | No core waits for another kind to end | Yes |
| Keep a file's tests together in groups of 90 s, the longest first | A file's fixtures were set up on up to 16 workers, and the longest tests could start last | Yes |
| Split the gateway's unit tests in eight | They took 218 s on one core | Yes |
| Cache the tests' games | Of the first 1,317 builds, 1,102 differed. A build takes 1.3 s and 2 MB, so a cold cache saves a sixth of that and a warm one needs over 10 GB. Some tests also build one source twice on purpose | No |
| Precompile the games' headers | Compiling is 0.8 s of the 1.3. But patches are compared by their macros and debug information, so the tests would no longer build as users do. Not timed | No |

**What went wrong.** The tests of clusters first waited for the unit tests, of which one simulation took 15 minutes under load. They now start beside it.
And with a file's tests on one worker, an uplink that had outlived one test wrote into the next one's folder, since pytest gives a deleted folder's name out again. Each test now has its own.
