# The page replaced an edit that was made while its question was open, and with one of two zones down never asked
Kind: loss. State: fixed.

**Found by** a model tester of [the fix](page-edits-stop-with-a-zone.md) that caused the first.

**How it showed.** With one zone of three down, the page asked whether to go on. Someone else set the owner meanwhile, and OK replaced that in silence. With one of two zones down, every edit on the page was refused, with no question.

**Cause.** The edit was checked before the question and sent unchecked after it. And a gateway that missed a holder and half the machines refused in other words, before it had looked for an edit that it could see.

**Fix.** The page checks again after the question. The two refusals are one. An edit in the one round trip between the check and the unchecked request can still be replaced, and the question says so.

**Cost.** One more request.

**Test.** `tests/e2e/web/test_web_truth.py::test_with_half_the_machines_silent_the_page_asks_and_keeps_an_edit_made_meanwhile`, seen to fail without the fix.
