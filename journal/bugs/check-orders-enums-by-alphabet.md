# A check ordered two enums by the alphabet
Kind: verdict. State: fixed.

**Found by** a model tester, on e554561 too.

**How it showed.** With `enum class Phase { kWarmUp, kMatch }`, `expect(world.phase >= last)` passed when the phase went back, and failed on a sound game.

**Cause.** An enum reads as a text, and Lua orders two texts with no metamethod.

**Fix.** Each operand of `<` and the like passes a mark that looks at it. Two names of an enum that the check has read are an error if the alphabet orders them otherwise than their values.
To order them by value was not chosen, since a text does not say whether it came from an enum, and the game's own strings may have those names.
The next model tester showed that sorted strings of the game's were then refused, and that heavy checks were 8 to 13 times slower. So a text that the step has read as a string is ordered by the alphabet, though it may be the enum's too.
And a comparison beside a numeral or a sum is left as it is.

A later model tester showed that `math.max` and a plain `table.sort` compare inside Lua's library, past the rewritten operators. No fix was tried for those.

**Cost.** About 0.15 µs for each other comparison. Texts that a check makes itself cannot be ordered if they are such names, nor can the names where any order would do.

**Ended by** [typed values](../typed-values-in-checks.md), which replaced that fix. An enum orders by its value, also inside Lua's library.

**Test.** `tests/e2e/checks/test_check_comparisons.py::test_an_enum_compares_as_it_does_in_the_game`.
