# A flood of marks in a large fleet

## The problem

The load driver saves its 50,000 marks before time 0, on every machine at once. `tickrec-simulate 1 --fleet 1000 --backlog 50000` saves as many within 10 s, and queues overflowed.
Three kinds of calls grew with the marks, or with the trouble that those made:

- Each holder sent news of a new mark to three registrars at once, three hops away. That is 27 calls for a mark.
- Each holder told its keeper at once, to get [a lease](leases.md) for it. The pause of 0.1 s held only while the watch was idle, and in a flood it never was.
- Once the keepers were full they lost their leader. Every recorder then asked another keeper each second, on a new connection, whether that one had a leader.

The first guess was that the news alone was to blame, since it was the largest row of the census after the flood. A census of the flood itself showed the other two.

## What each change gains

Seed 1, with ten presses a second during the flood. Each row includes those above it.

| Change | Packets a second: any machine; a keeper; the leader | Dropped a second, at most | Look-ups in the flood | Search p99 |
|---|---|--:|---|--:|
| News has one call on a link, and 25 calls a second | About 400; 2,290; 2,465 | 753 | 89 of 100 unconfirmed | 2.0 s |
| A holder's marks go to its keeper together, once a second | 380; 1,170; 1,828 | 0 | 0.47 s at the median, and 0.77 at p99 | 0.50 s |
| The whole fleet looks for a keeper with a leader 30 times a second | The leader did not fall, so this was not reached | 0 | 0.45 s; 0.66 | 0.46 s |

The third is for the time after a leader has fallen. Those calls were 600 packets a second at each keeper.

## Options for the news

| Option | Verdict |
|---|---|
| One call on a link, and nothing else | Not built. It bounds the queue, but calls follow each other for as long as the core allows |
| A shared allowance, of which new marks have half to themselves | Built. A burst of 500 presses needs 14 calls of each recorder, and the reserve is 128 |
| Fewer links under load | Not built. Five hops over ten links wait about as long as three over 22 |
| Only a room's first marks are urgent | Not built. It would keep other rooms' look-ups quick in a flood, but those of the flooding room would each cost a survey |

In the flood, news takes longer than a look-up waits for it, and each machine answered five surveys a second.

## News that is late

With 50 of 1,000 machines cut off, the look-ups' p99 was 0.19 s in some histories and 0.5 or 0.6 s in others. A registrar waited 0.44 s for news of all three holders, and in the first seconds each of nine routes meets a silent hop one time in seven.
It now waits 70 ms once it knows one holder. Seeds 5 and 6 then gave 0.08 and 0.20 s.
