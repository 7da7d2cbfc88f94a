# A switch under -mcmodel=large trapped in a re-run
Kind: re-run. State: fixed.

**Found by** a model tester.

**How it showed.** The re-run said that the game ran code which the build lacks.

**Cause.** Only jump tables of four-byte entries were read, so later cases became invalid instructions.

**Fix.** Tables of eight-byte entries are read too. A game must be built again. A re-run still does not fall back if some other entry is missed.

**Cost.** None.

**Test.** `test_odd_code.py::test_a_switch_of_the_large_code_model`.
