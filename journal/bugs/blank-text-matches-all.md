# A release by a text of only a form feed took every mark
Kind: loss. State: fixed.

**Found by** a model tester of the operator's tools, in a dry run.

**How it showed.** `release --text` with a form feed or a vertical tab matched all marks.

**Cause.** The guard against an empty filter knew four of the six characters at which words are split.

**Fix.** It knows all six.

**Cost.** None.

**Test.** `tests/e2e/install/test_options.py::test_a_text_of_no_words_releases_nothing`, seen to fail without the fix.
