# After a gateway's pause, `release --newer-than` takes older marks
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** A mark was saved as the gateway was paused for 45 s. `release --newer-than 20s --now` then purged it.

**Cause.** A report gives an age as of its writing. The gateway counted back from when it read it, and stored that as a date.

**Fix.** An age has two bounds. A recorder writes a report only once the last was answered, which gives the upper one with no new field. So a first report lists no timed hold, and a late report's holds are listed again. Enrolment stores both bounds. A release needs the whole interval to match, and lists take the mark's own date within it. Keeping the earliest date was rejected, since the only report may be late.

**Cost.** `--newer-than` leaves marks that are within about a heartbeat of its limit, and those that 0.2.0 enrolled. `--by-date` takes them.

**Test.** `Changes.AMarkWhoseReportsWereLateIsNotTakenForNew`. `Changes.AMarkThatWasSavedWithNoGatewayIsSurelyNew` checks that the bound is not lost with a gateway.
