# F8 was never answered in a room that named only recorders, if those were in one named zone
Kind: hang. State: fixed.

**Found by** a model tester of the operator's tools. e554561 has it too.

**How it showed.** Three healthy recorders in the zone "eu", and a press that stayed pending.

**Cause.** A room that has seen a named zone takes it that there is a second, until a placement says otherwise. A room with no gateway never asked for a placement.

**Fix.** When a hold needs more than it has, such a room asks its recorders for one, and takes only the zones from it.

**Cost.** One more call in that room's first press.

**Test.** `tests/e2e/record/test_uplink.py::test_a_room_that_names_only_recorders_of_one_zone_saves_a_press`, seen to fail without the fix.
