# How the log is batched and encoded

## The problem

All copies of a room's history should cost 100 kB/s, and must cost under 200. Sixty-four players send
1,920 actions a second, and the log has three copies, so each byte an action costs 5.8 kB/s. Stored
as the room packs them, the actions alone would take over half of the aim.

## Options

`log-bench FILE.tickrec` encodes one recording in each way. These are 45 s of 64 bots with 10 ms of
jittered latency, so actions arrive in a shuffled order. Figures are kB and microseconds for each
second of play, on a shared AMD EPYC machine.

| Encoding, 30 steps a run | Synthetic | Ashfall | Time, Ashfall |
|---|---|---|---|
| Rows, as packed | 19.9 | 17.3 | 2 |
| Rows, lz4 | 20.0 | 14.5 | 34 |
| Rows, zstd | 17.4 | 10.3 | 85 |
| **Columns, each zstd** | **12.4** | **6.1** | 122 |

| Steps a run, in columns | Synthetic | Ashfall |
|---|---|---|
| 3 | 13.9 | 9.3 |
| **30** | **12.4** | **6.1** |
| 120 | 12.2 | 5.9 |

## The choice

Columns. In rows, four random bytes sit between every two headers, so zstd finds almost no repeats
and one entropy table has to serve both. In columns the kinds, sizes and sequence numbers (as
distances from the client's last) all but vanish. The synthetic log cannot go below 10.7 kB/s, which
is its random bytes and hashes; most of the rest is the order of arrival, which is information too.

A run a second. Four times longer saves 2 to 4%, and quadruples what dies with a room's machine.
Shorter runs do not make F8 faster, because a press cuts the run and sends it inside the hold.

The chain is stored only at a run's ends. At every step it would add 0.24 kB/s, only to name the one
wrong step instead of its second.

The losing encodings are in `bench/log/main.cpp`.
