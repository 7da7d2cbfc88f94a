# `--short-without` said that nothing would be short, given an address or a mistyped name
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** It listed no mark, where `--holder` with the same word listed them.

**Cause.** It compared only machines' names.

**Fix.** It takes any name that `--holder` does, and refuses one that fits no recorder.

**Cost.** A machine that the gateway has forgotten can no longer be named.

**Test.** `SearchTest.ShortWithoutTakesAnyNameOfARecorderAndRefusesOthers`.
