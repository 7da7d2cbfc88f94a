/* One acknowledged mark among four recorders, each on its own machine: repair, spare copies, lost
   disks, restarts, and one survey that needs no gateway. Sets of recorders are bit masks. Any call
   may be late or lost, so each is a step that may happen at any time, or never.

   It is checked twice. With PURGED=1 the ledger has purged the mark, and nobody looks for it.

   Defining OMIT as the name of a safeguard takes it out, and then an assertion must fail. */
#define N 4
mtype = { NOTHING, TOMBSTONES_WINNING, LEAVING, REMEMBERING_MOVES, HEARING_EVERYBODY };
#ifndef OMIT
#define OMIT NOTHING
#endif
#define WITHOUT(safeguard) (OMIT == safeguard)
#define COPIES 3
#define EVERYONE ((1 << N) - 1)
#define IN(set, r) (((set) >> (r)) & 1)
#define SIZE(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3))
#define ME (1 << _pid)

/* The recorders. */
byte holds = 7, tombstones, leaving, lately_moved;
byte confirmers[N];  /* Who has confirmed their copy to a recorder that is leaving. */
byte lost_disks, restarts;

/* The survey. */
bool started;
byte denials;

inline stop_leaving() {
  leaving = leaving & ~ME;
  confirmers[_pid] = 0
}

active [N] proctype recorder() {
  byte other;
end:
  do
  /* Repair. Rule 12: a tombstone wins. Rule 14: a hold call cancels leaving. */
  :: d_step { (holds & ~ME) && (WITHOUT(TOMBSTONES_WINNING) || !(tombstones & ME)) ->
       holds = holds | ME;
       stop_leaving() }

  /* Rule 14. */
  :: d_step { (holds & ME) && !(leaving & ME) && SIZE(leaving) < 2 -> leaving = leaving | ME }
  :: atomic { leaving & ME ->
       select (other : 0 .. N - 1);
       if
       :: other != _pid && IN(holds, other) && (WITHOUT(LEAVING) || !IN(leaving, other)) ->
          confirmers[_pid] = confirmers[_pid] | (1 << other)
       :: else
       fi;
       other = 0 }
  :: d_step { SIZE(confirmers[_pid]) >= COPIES ->
       holds = holds & ~ME;
       lately_moved = lately_moved | (started && !WITHOUT(REMEMBERING_MOVES) -> ME : 0);
       stop_leaving() }

  :: d_step { PURGED -> tombstones = tombstones | ME; holds = holds & ~ME; stop_leaving() }

  :: d_step { restarts + lost_disks < COPIES - 1 ->
       restarts++;
       lately_moved = lately_moved & ~ME;
       stop_leaving() }
  :: d_step { restarts + lost_disks < COPIES - 1 ->
       lost_disks++;
       holds = holds & ~ME;
       lately_moved = lately_moved & ~ME;
       stop_leaving() }

  /* A survey that finds the mark can do no harm, and is not followed further. */
  :: d_step { started && !((holds | lately_moved) & ME) -> denials = denials | ME }
  od
}

active proctype engineer() {
end:
  do
  :: d_step { !PURGED -> started = true }
  /* Rule 15: "There is no such mark." */
  :: d_step { started && (WITHOUT(HEARING_EVERYBODY) || denials == EVERYONE) -> assert(false) }

  /* Rules 8, 12 and 14 at every instant. */
  :: d_step { !PURGED && SIZE(holds) + lost_disks < COPIES -> assert(false) }
  :: d_step { holds & tombstones -> assert(false) }
  od
}
