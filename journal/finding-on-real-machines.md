# Finding a mark on real machines

## The problem

On 500 one-core machines, finding a mark took 96 ms at the median and 612 at p99, against a must of 300. The simulation has 35 and 150 ms. The figure runs from the command's start until it has the mark's holds and has probed its workers, with an empty cache.

## Where the time could go

The run has no finer times, so this is from reading the path, and from measuring parts on one computer.

| Part | Costs |
|---|---|
| A first contact with a seed, and then with the holders | 35 ms each on those machines, where a warm call takes 1 to 3. Now and then far more |
| Beside those, a first contact with another seed, and then with eight workers | The same. The slower of the two seeds decided |
| Noting a few recorders in the cache, between the seed's answer and the holders | A sync for each new folder: three took 5 to 23 ms here. There the disk is shared with a recorder |
| TLS in the command | 3 ms to start, and 0.6 ms for each of 13 handshakes |
| Looking up 13 names | 2 ms |

The first guess was TLS, which is the smallest.

## Options

| Option | Verdict |
|---|---|
| Make the cache's folder without syncs | Built. `strace` shows none |
| Call two seeds at once, and ask the quicker. The list of workers shares both connections | Built. It makes as many contacts as before, and the quicker decides in place of the slower |
| Resume TLS sessions across servers | Not built. It saves 4 ms, and needs a ticket key that all servers share |
| Have the seed ask the holders, through warm links | Not built. It saves the second contact and three handshakes, but the probes of workers would still make one |

`status` made two first contacts in turn, and now makes them together. What these gain on real machines is yet to be measured.
