# After `drain --undo` of a zone, a running room saves marks in one zone
Kind: loss. State: fixed.

**Found by** a model tester.

**How it showed.** 13 s after the undo, a press had all three copies in the other zone.

**Cause.** The fix for [retired zones](retired-zone-stops-f8.md) made rooms drop a zone, and they heard of it again only with
their next placement, up to 90 s later.

**Fix.** Each answer to a hold names the recorder's zones, so the maker looks for the second one. That also covers a zone that is
new. The recorders themselves hear of a zone by gossip, so for a few seconds after one joins, marks are still saved without it,
and repair spreads them.

**Cost.** Just after a zone is drained, a press may ask for one more placement.

**Test.** `TwoZones.OneThatIsPutBackIsNeededAgainByARoomThatHadDroppedIt` in `src/gateway/membership_test.cpp`.
