# Rooms that came back from a partition had every recorder surveyed
Kind: promise. State: fixed.

**Found by** the simulation of 1,000 machines, with 4,000 rooms in place of its usual 200.

**How it showed.** 50 machines were cut off for 40 s. In the ten seconds after they came back, 97 look-ups of about 100 were not confirmed, and searches took 2.6 s. Over the phase, each machine answered 47 parts of surveys a second.
With 200 rooms it showed only as a look-ups' p99 of 0.4 s in some histories.

**Cause.** A placement for a caller that had tried twelve recorders took the fleet to be short of room, and asked everybody. A room that is cut off tries all that it knows.

**Fix.** A request says whether it is for a stream, which needs no room in a share. Only holds cause that survey.
With 4,000 rooms every look-up is then confirmed, and searches take 0.34 s. The look-ups' p99 in that phase was still 0.78 s, which is not traced.

**Test.** `AThousandMachines.LoseTwoAsFiftyAreCutOff`. `tickrec-simulate 1 --fleet 300 --rooms 1200 --from faults` shows it more plainly.
