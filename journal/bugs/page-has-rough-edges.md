# The web page loses some messages and answers, and does not fit a narrow window
Kind: usability. State: open.

**Found by** two model testers of the page.

**How it showed.** Two refused edits leave one message, which names no mark. A duplicate whose status is set to `open` stays in its group. An empty build is refused in the API's words.
Blame's answer is gone after going back. Notes do not show at a phone's width. "Show new marks" counts old ones that moved up from the next page. A ticket with U+202E is shown reversed.

**Cause.** The page has one place for a message, keeps no answer between visits, and gives a row's boxes fixed widths. A status does not change `duplicate_of`.

**Fix.** None was tried.

**Test.** The expected failures in `tests/e2e/web/test_web_present.py`. The count and the ticket have none.
