# While three machines were silent, the web page could edit no mark
Kind: promise. State: fixed.

**Found by** a model tester of [the fix](was-misses-unheard-edit.md), which caused it.

**How it showed.** With one zone of three down, every edit on the page got 503, though the same edit by a command worked.

**Cause.** The page sends `was` with each edit. That fix was made in the belief that it did not.

**Fix.** The gateway still refuses what it cannot check, but first looks for an edit that it can see. If there is none, the page asks the user, once until it is reloaded, and then sends the edit without `was`.

**Cost.** One question, and two requests for each edit meanwhile.

**Test.** `tests/e2e/web/test_web_truth.py::test_with_three_machines_silent_the_page_asks_once_and_then_edits`, seen to fail without the fix.
