# With an option before the command, an empty option still swallowed the next
Kind: verdict. State: fixed.

**Found by** a model tester who was asked to break an earlier fix.

**How it showed.** `tickrec --config F rerun M --ignore= --build=PATCH` dropped the patch and said "Identical". The same tester saw `release --yes=` release.

**Cause.** My fix of empty-value-swallows-next-option knew the command only if it was the first word.

**Fix.** The check follows the words as the parser does. A flag with an empty value is refused.

**Cost.** None.

**Test.** `tests/e2e/install/test_options.py::test_an_option_with_no_value_does_not_swallow_the_next` and `test_an_empty_yes_is_no_yes`. The tester's script fails without the fix.
