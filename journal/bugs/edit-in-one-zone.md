# An edit was acknowledged in one zone, and lost with it
Kind: loss. State: fixed.

**Found by** a model tester, on real processes.

**How it showed.** A mark's only holder in the second zone was restarting. Its edits went to three machines of the first, which was then lost. The marks survived, and 3 to 12 of 12 edits did not.

**Cause.** The writer of edits, releases and drains counted machines alone. It chose a stand-in as if the failed holder still covered its zone.

**Fix.** A record is stored once it spans two zones, if another zone has a usable recorder. A zone that does not answer for 3 s is left to repair, so edits go on through a zone's outage, as they did.

**Cost.** An edit that meets a zone's death waits up to 3 s.

**Test.** `Membership.AnEditSurvivesAZoneThoughTheHolderInTheOtherIsRestarting`, seen to fail without the fix. `AnEditGoesOnAsTheOtherZoneDies` keeps the availability.
