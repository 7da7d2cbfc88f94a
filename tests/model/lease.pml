/* One mark, which is released once, and a holder that vouches for it under a lease. The lease comes
   from a leader, through a keeper and a relay. Leader A may be replaced by B at any time, and need
   not notice. One voter is in both of their quorums (rule 26). Each call may be late or lost.

   Every time is kept as what is left of it. A tick takes one from each whose clock runs.
   With PAUSES=0 all steady clocks run, and calendars say anything. With PAUSES=1 the asker's calendar
   is right, and every clock by which a machine would see its own lease end stands still for good. That
   is worse than any pause of the leader, the keeper, the relay or the holder.

   Defining OMIT as the name of a safeguard takes it out, and then an assertion must fail. */
mtype = { NOTHING, RECALLING, WAITING_FOR_HOLDERS, WAITING_OUT_OTHER_LEADERS, DOUBTING_A_RESTART,
          AN_ENTRY_BEFORE_A_GRANT, CATCHING_UP, REMEMBERING_OLD_WATCHES,
          ASKING_FOR_EACH_MARK, COUNTING_FROM_THE_QUESTION, THE_ASKERS_CALENDAR };
#ifndef OMIT
#define OMIT NOTHING
#endif
#define WITHOUT(safeguard) (OMIT == safeguard)
#ifndef TERM
#define TERM 1
#endif
#define A 0
#define B 1
#define MOST(one, other) ((one) > (other) -> (one) : (other))
#define LESS(time, by) ((time) > (by) -> (time) - (by) : 0)
#define PASS(time) time = LESS(time, 1)

/* The ledger. An entry that A proposed may still be chosen by a later leader, until B makes one. */
bool released, proposed, b_leads, b_has_entry;
byte backed;  /* The voter: what is left of the leases that it has let A give. */
byte foreign; /* B: the same. */

/* The leaders. */
byte tenure[2];  /* From the start of its last round. */
byte dated[2];   /* The same by the calendar, which travels with the lease. */
byte granted[2]; /* To the keeper. */
bool recalling[2], cleared[2];

/* A keeper's call to a leader. Its state is 1 on the way there, and 2 on the way back. */
byte up, up_age, up_term, up_dated;
bool up_is_current; /* Recalls are numbered, so an answer to an earlier one counts for nothing. */
bool up_to, up_recalled, up_has_release;

/* The keeper. */
byte k_term, k_dated, k_given, k_lingering;
bool k_from, k_recalled, k_is_current, k_has_release, k_watches, k_untold;

/* The holder's call. 1: it is at the relay. 2: on its way to the keeper. 3: on its way back. */
byte watch, watch_age, watch_held, watch_term, watch_dated;
bool watch_adds, watch_tells, watch_vouches, watch_is_current;

/* The holder. */
byte h_term, h_dated;
bool has_mark, h_has_added, vouches, is_cut_off;

byte faults;

inline end_up() {
  up = 0; up_age = 0; up_term = 0; up_dated = 0;
  up_to = 0; up_is_current = 0; up_recalled = 0; up_has_release = 0
}
inline end_watch() {
  watch = 0; watch_age = 0; watch_held = 0; watch_term = 0; watch_dated = 0;
  watch_adds = 0; watch_tells = 0; watch_vouches = 0; watch_is_current = 0
}
inline tell() { k_untold = k_watches; watch_is_current = false }

/* The keeper has lost the watch, or the holder has begun another. */
inline forget_watch() {
  k_lingering = (k_watches && !WITHOUT(REMEMBERING_OLD_WATCHES) -> MOST(k_lingering, k_given) : k_lingering);
  k_given = 0; k_watches = false; k_untold = false;
  end_watch()
}

#define IS_CLEAR(leader) (recalling[leader] && (cleared[leader] || granted[leader] == 0) || WITHOUT(RECALLING))

active proctype world() {
end:
  do
  :: d_step {
       PASS(granted[A]); PASS(granted[B]); PASS(foreign); PASS(backed); PASS(k_given); PASS(k_lingering);
       if
       :: PAUSES ->
          PASS(dated[A]); PASS(dated[B]); PASS(up_dated); PASS(k_dated); PASS(watch_dated); PASS(h_dated)
       :: else ->
          PASS(tenure[A]); PASS(tenure[B]); PASS(k_term); PASS(h_term);
          up_age = up_age + (up && up_age < TERM);
          watch_age = watch_age + (watch && watch_age < 2 * TERM);
          watch_held = watch_held + (watch == 1 && watch_held < TERM)
       fi }

  /* Rounds. A's fail once the voter has promised B's ballot. */
  :: d_step { !b_leads -> tenure[A] = TERM; dated[A] = TERM * PAUSES; backed = TERM }
  :: d_step { !b_leads -> b_leads = true; foreign = (WITHOUT(WAITING_OUT_OTHER_LEADERS) -> 0 : backed); backed = 0 }
  :: d_step { b_leads -> b_has_entry = true; proposed = false }
  :: d_step { b_has_entry || (b_leads && WITHOUT(AN_ENTRY_BEFORE_A_GRANT)) ->
       tenure[B] = TERM; dated[B] = TERM * PAUSES }
  /* The voter comes back with an old disk. */
  :: d_step { !PAUSES && !b_leads && faults == 0 -> faults++; backed = (WITHOUT(DOUBTING_A_RESTART) -> 0 : TERM) }

  /* The release. A recall is dropped if its maker gives up first. */
  :: d_step { !released -> recalling[A] = true }
  :: d_step { !released && b_leads -> recalling[B] = true }
  :: d_step { recalling[A] && (released || !proposed) && !b_leads ->
       recalling[A] = false; cleared[A] = false;
       k_is_current = k_is_current && k_from == B; up_is_current = up_is_current && up_to == B }
  :: d_step { !b_leads && !released && IS_CLEAR(A) -> proposed = true }
  :: d_step { proposed -> released = true; proposed = false }
  :: d_step { b_has_entry && foreign == 0 && IS_CLEAR(B) -> released = true }

  /* The keeper asks either leader, and says whether any holder may still vouch. */
  :: d_step { !up -> up = 1; up_to = A }
  :: d_step { !up && b_leads -> up = 1; up_to = B }
  :: d_step { up -> end_up() }
  :: d_step { up == 1 && tenure[up_to] > 0 ->
       up = 2; up_term = tenure[up_to]; up_dated = dated[up_to];
       up_recalled = recalling[up_to]; up_is_current = up_recalled;
       up_has_release = released && (up_to == B && b_has_entry || up_to == A && !recalling[A]);
       granted[up_to] = MOST(granted[up_to], tenure[up_to]) }
  :: d_step { up == 2 && (k_has_release || !up_has_release || WITHOUT(CATCHING_UP)) ->
       k_term = LESS(up_term, up_age); k_dated = up_dated; k_from = up_to;
       if
       :: k_recalled != up_recalled -> tell()
       :: else
       fi;
       k_recalled = up_recalled; k_is_current = up_is_current;
       end_up() }
  :: d_step { released && !k_has_release -> k_has_release = true; tell() }
  :: d_step { k_recalled && recalling[k_from] && k_is_current &&
              (WITHOUT(WAITING_FOR_HOLDERS) || (k_lingering == 0 && (!k_untold || k_given == 0))) ->
       cleared[k_from] = true }

  /* The mark reaches the holder at any time, by repair or from an old disk. */
  :: d_step { !has_mark -> has_mark = true; vouches = WITHOUT(ASKING_FOR_EACH_MARK) }
  /* It restarts, or the keeper ends its watch unheard. Then the holder goes on with its lease. */
  :: d_step { !PAUSES && faults == 0 -> faults++; forget_watch(); h_term = 0; h_dated = 0; h_has_added = false; vouches = false }
  :: d_step { !PAUSES && faults == 0 -> faults++; forget_watch(); h_has_added = false; is_cut_off = true }

  :: d_step { !watch && !is_cut_off -> watch = 1; watch_adds = has_mark && !h_has_added }
  :: d_step { watch -> end_watch() }
  :: d_step { watch == 1 -> watch = 2 }
  :: d_step { watch == 2 ->
       if
       :: watch_adds -> k_watches = true; k_untold = true
       :: else
       fi;
       watch = 3; watch_term = (k_term > 0 -> k_term + watch_held : 0); watch_held = 0; watch_dated = k_dated;
       watch_tells = k_untold; watch_is_current = k_untold;
       watch_vouches = k_untold && !k_recalled && !k_has_release;
       k_given = MOST(k_given, k_term) }
  /* The holder acts on the reply. Its next call, which says so, may be lost. */
  :: atomic { watch == 3 ->
       h_term = (WITHOUT(COUNTING_FROM_THE_QUESTION) -> watch_term : LESS(watch_term, watch_age));
       h_dated = watch_dated;
       h_has_added = h_has_added || watch_adds;
       vouches = (watch_tells -> watch_vouches : vouches);
       if
       :: watch_is_current -> k_untold = false
       :: true
       fi;
       end_watch() }

  /* Rule 31. */
  :: d_step { released && vouches && h_term > 0 &&
              (!PAUSES || h_dated > 0 || WITHOUT(THE_ASKERS_CALENDAR)) -> assert(false) }
  od
}
