# F8 waited for up to 90 s when recorders were restarted into a second zone
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** A running room whose three recorders stayed in the first zone got no answer for 27 to 69 s, with every recorder up and no warning. e554561 answered at once, with all copies in one zone.

**Cause.** The holders told of the new zone, so two were needed. But the uplink knew that zone's recorders under their old one, and a placement leaves out those that are known.

**Fix.** If only a zone is lacking and a placement has not helped, the hold's maker pings those that it has not tried, once, and takes what they say of themselves. Asking them to hold instead would leave up to 32 copies whenever a zone is really down.

**Cost.** Up to 0.5 s in an attempt that lacks a zone.

**Test.** `HoldMaker.FindsARecorderThatHasChangedItsZoneSinceItWasListed`, seen to fail without the fix.
