/* One acknowledged mark among N recorders, each on its own machine: repair, spare copies, lost
   disks, restarts, a release, and one look-up that needs no gateway. Sets of recorders are bit
   masks. Any call may be late or lost, so each is a step that may happen at any time, or never.
   Registrars are not modelled: a look-up starts from any set of recorders at all.

   To keep the states few, it is checked twice. With RELEASE=0 nobody releases the mark. With
   RELEASE=1 the look-up follows the release, no disk is lost, and a spare is dropped in one step.

   Defining OMIT as the name of a safeguard takes it out, and then an assertion must fail. */
#if RELEASE
#define N 5  /* So that two can miss it. */
#else
#define N 4
#endif
mtype = { NOTHING, TOMBSTONES_WINNING, LEAVING, REMEMBERING_MOVES, CATCHING_UP, COUNTING_THE_SILENT,
          A_SECOND_WITNESS, HEARING_EVERYBODY };
#ifndef OMIT
#define OMIT NOTHING
#endif
#define WITHOUT(safeguard) (OMIT == safeguard)
#define COPIES 3
#define EVERYONE ((1 << N) - 1)
#define IN(set, r) (((set) >> (r)) & 1)
#define SIZE(set) (IN(set, 0) + IN(set, 1) + IN(set, 2) + IN(set, 3) + IN(set, 4))
#define ME (1 << _pid)

/* The recorders. */
byte holds = 7, tombstones, leaving, lately_moved;
byte caught_up = EVERYONE;
byte keepers[N];  /* Who has confirmed their copy to a recorder that is leaving. */
byte lost_disks, restarts;

/* The release. */
bool release_asked, release_acknowledged;
/* Those that hold the mark, and have been running in ignorance since before the release was
   acknowledged, or were given their copy by one such. */
byte uninformed;

/* The look-up. */
bool started, saw_release, saw_holder;
byte witnesses, surveyed;
byte misinformed;  /* The witnesses that were uninformed. */

inline stop_leaving() {
  leaving = leaving & ~ME;
  keepers[_pid] = 0
}

inline store_tombstone() {
  tombstones = tombstones | ME;
  holds = holds & ~ME;
  stop_leaving()
}

inline drop() {
  holds = holds & ~ME;
  lately_moved = lately_moved | (started && !RELEASE && !WITHOUT(REMEMBERING_MOVES) -> ME : 0);
  stop_leaving()
}

active [N] proctype recorder() {
  byte other;
end:
  do
  /* Repair. Rule 12: a tombstone wins. Rule 14: a hold call cancels leaving. */
  :: d_step { (holds & ~ME) && (WITHOUT(TOMBSTONES_WINNING) || !(tombstones & ME)) ->
       holds = holds | ME;
       uninformed = uninformed | (release_acknowledged -> ME : 0);
       stop_leaving() }

  /* Rule 14. */
  :: d_step { RELEASE && (holds & ME) && SIZE(holds) > COPIES -> drop() }
  :: d_step { !RELEASE && (holds & ME) && !(leaving & ME) && SIZE(leaving) < 2 ->
       leaving = leaving | ME }
  :: atomic { leaving & ME ->
       select (other : 0 .. N - 1);
       if
       :: other != _pid && IN(holds & caught_up, other) && (WITHOUT(LEAVING) || !IN(leaving, other)) ->
          keepers[_pid] = keepers[_pid] | (1 << other)
       :: else
       fi;
       other = 0 }
  :: d_step { SIZE(keepers[_pid]) >= COPIES -> drop() }

  /* A gateway stores the release here. */
  :: d_step { release_asked && !(tombstones & ME) -> store_tombstone() }

  /* Rule 15. */
  :: d_step { restarts + lost_disks < COPIES - 1 ->
       restarts++;
       caught_up = (!RELEASE || WITHOUT(CATCHING_UP) -> caught_up : caught_up & ~ME);
       uninformed = uninformed & ~ME;
       lately_moved = lately_moved & ~ME;
       stop_leaving() }
  /* It asks everybody. Tombstones only accumulate, so that may count as one step. If COPIES or more
     are silent it stays in doubt, and is no witness. */
  :: d_step { !(caught_up & ME) && tombstones -> store_tombstone(); caught_up = caught_up | ME }
  :: d_step { !(caught_up & ME) && (WITHOUT(COUNTING_THE_SILENT) || SIZE(tombstones) < COPIES) ->
       caught_up = caught_up | ME }

  :: d_step { !RELEASE && lost_disks + restarts < COPIES - 1 ->
       lost_disks++;
       holds = holds & ~ME;
       lately_moved = lately_moved & ~ME;
       stop_leaving() }

  /* It answers the look-up: for its holds, or as part of a survey. A survey that finds an
     unreleased mark can do no harm, and is not followed further. */
  :: d_step { RELEASE && started && (holds & caught_up & ME) && !(witnesses & ME) ->
       witnesses = witnesses | ME;
       misinformed = misinformed | (uninformed & ME) }
  :: d_step { started && !(surveyed & ME) && (RELEASE || !((holds | lately_moved) & ME)) ->
       surveyed = surveyed | ME;
       saw_release = saw_release || (tombstones & ME);
       saw_holder = saw_holder || ((holds | lately_moved) & ME) }
  od
}

active proctype engineer() {
end:
  do
  :: d_step { RELEASE && !release_asked -> release_asked = true }
  :: d_step { !release_acknowledged && SIZE(tombstones) >= COPIES ->
       release_acknowledged = true;
       uninformed = holds & caught_up }
  :: d_step { !started && (!RELEASE || release_acknowledged) -> started = true }

  /* It opens the mark on its holders' word. Only two or more that missed the release can mislead. */
  :: d_step { !saw_release && SIZE(witnesses) > (WITHOUT(A_SECOND_WITNESS) -> 0 : COPIES / 2) ->
       assert(!RELEASE || SIZE(misinformed) >= 2) }
  /* It opens the mark after a survey, and gives no warning. */
  :: d_step { started && !saw_release && saw_holder && N - SIZE(surveyed) < COPIES ->
       assert(!RELEASE) }
  /* "There is no such mark." */
  :: d_step { !RELEASE && started && (WITHOUT(HEARING_EVERYBODY) || surveyed == EVERYONE) ->
       assert(false) }

  /* Rules 8, 12 and 14 at every instant. */
  :: d_step { !release_asked && SIZE(holds) + lost_disks < COPIES -> assert(false) }
  :: d_step { holds & tombstones -> assert(false) }
  od
}
