/* Two entries of the ledger, of which the first may change the keepers of the second, with
   snapshots, keepers that retire, and disks that come back old or empty. No entry may ever be
   chosen with two values. An empty stand-in, and a keeper that is given up, are empty disks.

   Sets of machines are bit masks. A call may be late, repeated or lost, so each is a step that may
   happen at any time, or never. Not modelled: reads, and whether anything is chosen in time.

   Any two quorums share OVERLAP keepers, and one fewer than that may have bad disks. Defining OMIT
   as the name of a safeguard takes it out, and then an assertion must fail. */
#ifndef OVERLAP
#define OVERLAP 3
#endif
#ifndef SEATS
#define SEATS 3
#endif
#ifndef OMIT
#define OMIT NOTHING
#endif
mtype = { NOTHING, WIDE_QUORUMS, SYNCED_PROMISES, VOTING_ONLY_WHEN_LEVEL, ASKING_NEW_KEEPERS,
          PROMISES_OUTLASTING_SNAPSHOTS, HEADS_OUTLASTING_ROWS, STAY, CHANGE };
#define WITHOUT(safeguard) (OMIT == safeguard)
#define MACHINES (SEATS + 2)
#define BALLOTS 2
#define OLD_KEEPERS ((1 << SEATS) - 1)
#define NEW_KEEPERS (OLD_KEEPERS << 2)
#define KEEPERS_AFTER(entry) ((entry) > 0 && chosen[1] == CHANGE -> NEW_KEEPERS : OLD_KEEPERS)
#define QUORUM (WITHOUT(WIDE_QUORUMS) -> SEATS / 2 + 1 : (SEATS + OVERLAP + 1) / 2)
#define IN(set, k) (((set) >> (k)) & 1)
#define SIZE(s) (IN(s, 0) + IN(s, 1) + IN(s, 2) + IN(s, 3) + IN(s, 4) + IN(s, 5) + IN(s, 6))
#define ME (1 << _pid)
#define IS_BAD (_pid >= 1 && _pid < OVERLAP)  /* One that may retire, and one that stays. */

mtype chosen[3];  /* The truth, for entries 1 and 2. */

/* Each machine's disk. Its vote is on the entry after its head. */
byte head[MACHINES], promise[MACHINES], vote[MACHINES];

/* The leader of each ballot. */
byte newest[BALLOTS + 1], promises[BALLOTS + 1], highest[BALLOTS + 1], votes[BALLOTS + 1];
bool leads[BALLOTS + 1];
mtype proposals[2 * BALLOTS + 2];
#define PROPOSAL(b, after) proposals[2 * (b) + (after)]

#define HAS_SEAT(entry) ((entry) < 2 && (KEEPERS_AFTER(entry) & ME))
#define IS_LEVEL(b) (head[_pid] == newest[b] || WITHOUT(VOTING_ONLY_WHEN_LEVEL))

/* In order: promise; vote; go back to the disk of a vote that it may have cast. */
#define ANSWER(b) \
  :: d_step { HAS_SEAT(newest[b]) && IS_LEVEL(b) && b >= promise[_pid] && !leads[b] -> \
       promise[_pid] = b; promises[b] = promises[b] | ME; \
       highest[b] = (head[_pid] == newest[b] && vote[_pid] > highest[b] -> vote[_pid] : highest[b]) } \
  :: d_step { HAS_SEAT(head[_pid]) && PROPOSAL(b, head[_pid]) && b >= promise[_pid] -> \
       promise[_pid] = b; vote[_pid] = b; \
       votes[b] = (head[_pid] == newest[b] -> votes[b] | ME : votes[b]) } \
  :: d_step { IS_BAD && PROPOSAL(b, 0) -> \
       head[_pid] = 0; promise[_pid] = b; vote[_pid] = b }

active [MACHINES] proctype Machine() {
end:
  do
  ANSWER(1)
  ANSWER(2)
  :: d_step { head[_pid] == 0 && chosen[1] -> head[_pid] = 1; vote[_pid] = 0 }
  :: d_step { head[_pid] == 1 ->  /* It drops its rows, and later takes a snapshot from anyone. */
       promise[_pid] = (WITHOUT(PROMISES_OUTLASTING_SNAPSHOTS) -> 0 : promise[_pid]);
       vote[_pid] = (WITHOUT(HEADS_OUTLASTING_ROWS) -> 0 : vote[_pid]);
       head[_pid] = (WITHOUT(HEADS_OUTLASTING_ROWS) -> 0 : 1) }
  :: d_step { IS_BAD -> head[_pid] = 0; promise[_pid] = 0; vote[_pid] = 0 }
  :: d_step { WITHOUT(SYNCED_PROMISES) -> promise[_pid] = vote[_pid] }
  od
}

active [BALLOTS] proctype Leader() {
  byte b = _pid - MACHINES + 1;
end:
  do
  :: d_step { !leads[b] && newest[b] == 0 && chosen[1] -> newest[b] = 1; promises[b] = 0; highest[b] = 0 }
  :: d_step { SIZE(promises[b]) >= QUORUM -> leads[b] = true; promises[b] = 0 }
  :: atomic { leads[b] && newest[b] < 2 && !PROPOSAL(b, newest[b]) ->
       if
       :: highest[b] -> PROPOSAL(b, newest[b]) = PROPOSAL(highest[b], newest[b])
       :: !highest[b] -> PROPOSAL(b, newest[b]) = STAY
       :: !highest[b] -> PROPOSAL(b, newest[b]) = CHANGE
       fi;
       highest[b] = 0 }
  :: d_step { SIZE(votes[b]) >= QUORUM ->
       assert(!chosen[newest[b] + 1] || chosen[newest[b] + 1] == PROPOSAL(b, newest[b]));
       chosen[newest[b] + 1] = PROPOSAL(b, newest[b]);
       leads[b] = PROPOSAL(b, newest[b]) == STAY || WITHOUT(ASKING_NEW_KEEPERS);
       newest[b]++; votes[b] = 0 }
  od
}
