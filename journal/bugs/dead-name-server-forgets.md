# A dead name server stops F8 unless DNS is the last source of names
Kind: hang. State: fixed.

**Found by** a model tester.

**How it showed.** With `hosts: dns files`, the name server died and the room's connections were reset. F8 stayed pending.

**Cause.** libc reports the last source's answer, which is "no such name", and the resolver forgot its addresses on that.

**Fix.** Only a good answer replaces a good answer. One that is a day old is still dropped.

**Cost.** A name that was really removed is called at its old address for up to two days.

**Test.** `tests/e2e/cluster/test_names.py::test_a_room_remembers_addresses_while_every_name_server_is_dead`, seen to fail without the
fix.
