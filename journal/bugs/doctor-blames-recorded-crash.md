# The doctor called a game unsafe for the crash that its mark records
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** `doctor --like` a crash's mark said "NOT safe to record" (doctor-blames-recorded-crash).

**Cause.** It played the step in which the room died, and took any stop for a fault.

**Fix.** It ends before a step that the log has as unfinished, for a mark, a file or a session.

**Cost.** None.

**Test.** `test_the_recorded_crash_is_no_fault_of_recording` in `test_doctor.py`.
