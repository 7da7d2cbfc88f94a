/* Who may count as a copy of a new mark (rule 30). Three members are joined by a drill's empty
   recorder, by one that was retired while it was off, and by a drill's copy of a member's folder.
   Those three are deleted later, and any two other disks may be lost. A saved mark must always have
   a copy.

   Defining OMIT as the name of a safeguard takes it out, and then an assertion must fail. */
#ifndef OMIT
#define OMIT NOTHING
#endif
mtype = { NOTHING, FENCING, CATCHING_UP, ADMISSION, PASSING_OVER_STRANGERS };
#define WITHOUT(safeguard) (OMIT == safeguard)
#define IN(set, r) (((set) >> (r)) & 1)
#define SIZE(s) (IN(s, 0) + IN(s, 1) + IN(s, 2) + IN(s, 3) + IN(s, 4) + IN(s, 5))
#define ME (1 << _pid)
#define EMPTY 3
#define RETIRED 4
#define DRILL 5

byte copies, confirmed, caught_up, losses;
bool saved;

/* It refuses once it has heard that the cluster is in use. Until then, nobody may send it a mark. */
#define EMPTY_MAY_CONFIRM ((caught_up & ME) -> WITHOUT(ADMISSION) : WITHOUT(PASSING_OVER_STRANGERS))
#define MEMBER_MAY_CONFIRM \
  (((caught_up & ME) -> _pid != RETIRED : WITHOUT(CATCHING_UP)) && (_pid != DRILL || WITHOUT(FENCING)))
#define MAY_CONFIRM (_pid == EMPTY -> EMPTY_MAY_CONFIRM : MEMBER_MAY_CONFIRM)
#define IS_DELETED (_pid >= EMPTY)

active [6] proctype Recorder() {
end:
  do
  :: caught_up = caught_up ^ ME  /* It hears the ledger, or restarts. */
  :: d_step { !saved && MAY_CONFIRM -> copies = copies | ME; confirmed = confirmed | ME }
  :: d_step { !saved && SIZE(confirmed) >= 3 -> saved = true }
  :: d_step { saved && copies && MAY_CONFIRM -> copies = copies | ME }  /* Repair. */
  :: d_step { saved && (copies & ME) && losses < 2 -> losses++; copies = copies & ~ME }
  :: d_step { saved && IS_DELETED -> copies = copies & ~ME }
  :: assert(!saved || copies)
  od
}
