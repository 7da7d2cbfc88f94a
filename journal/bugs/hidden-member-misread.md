# A check reads a derived class's member in place of the base's
Kind: verdict. State: fixed.

**Found by** a model tester, as a lead of the proofs' cases.

**How it showed.** `Boss::hp` hides `Unit::hp`. Through a `Unit*`, the game writes the base's, and a check passes on the other.

**Cause.** An object is read as its own class, whatever leads to it.

**Fix.** A value remembers the base that a pointer to it was declared with. A check looks a name up in both. If that gives two members with different values, it is an error that offers `["Unit::hp"]` and `["Boss::hp"]`, which now work for any class of the object.
Reading the base's, as C++ does, was rejected: `inspect` and every diff call the class's own member `unit.hp`, so a check that was copied from there would pass in silence instead.
The same look-up mends a worse case. If two bases had the name, it read as `nil` through a pointer to either, and now it is that base's. A class's member also hides one in its base's anonymous union now.

**Cost.** A check that reads such a name through a base has to say which it means.

**Test.** `tests/e2e/checks/test_hidden_members.py`.
