# `--short-without` said that nothing would be short, given an address or a mistyped name
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** It listed no mark, where `--holder` with the same word listed them.

**Cause.** It compared only machines' names.

**Fix.** It takes any name that `--holder` does, and the command refuses one that fits no recorder. At first the gateway refused it, which broke the load driver: that asks about machines which have been replaced and forgotten. So JSON lists such names beside the answer.

**Cost.** A machine that the gateway has forgotten can be named only with `--json`.

**Test.** `SearchTest.ShortWithoutTakesAnyNameOfARecorderAndNamesOthers`, seen to fail without the fix.
