/* Who may count as a copy of a new mark (rule 30). Three members are joined by an empty recorder,
   by one that was retired while it was off, and by a drill's copy of a member's folder. The last two
   are deleted later, and any two other disks may be lost. A saved mark must always have a copy.

   An empty recorder joins by itself, so deleting it undrained is one of those two losses. With
   DRAINING_BEFORE_DELETING left out it is a third, as if it too belonged to a drill.

   Defining OMIT as the name of a safeguard takes it out, and then an assertion must fail. */
#ifndef OMIT
#define OMIT NOTHING
#endif
mtype = { NOTHING, FENCING, CATCHING_UP, DRAINING_BEFORE_DELETING };
#define WITHOUT(safeguard) (OMIT == safeguard)
#define IN(set, r) (((set) >> (r)) & 1)
#define SIZE(s) (IN(s, 0) + IN(s, 1) + IN(s, 2) + IN(s, 3) + IN(s, 4) + IN(s, 5))
#define ME (1 << _pid)
#define EMPTY 3
#define RETIRED 4
#define DRILL 5

byte copies, confirmed, caught_up, losses;
bool saved;

#define MAY_CONFIRM \
  (((caught_up & ME) -> _pid != RETIRED : WITHOUT(CATCHING_UP)) && (_pid != DRILL || WITHOUT(FENCING)))
#define IS_DELETED (_pid >= RETIRED || (_pid == EMPTY && WITHOUT(DRAINING_BEFORE_DELETING)))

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
