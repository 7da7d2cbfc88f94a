# Heavy rooms' presses on 100 machines

## The questions

One computer cannot answer these. Its pinned cores share a kernel and a disk, and its network costs them almost nothing, where a separate one-core machine spends 7 ns on each byte.

1. With a worker on every machine, on spare time only, do live rooms still keep their pace, and does the scheduler place re-runs as well as the load driver did?
2. What do split windows, smaller fetches and holds before bulk traffic each gain there?
3. Where does the time of the slowest presses go?

The targets for `playtest-30s.toml` are set for 100 machines, which is also the fewest that have more than one room of each heavy kind.
