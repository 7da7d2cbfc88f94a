# The web page lost some messages and answers, and did not fit a narrow window
Kind: usability. State: fixed.

**Found by** two model testers of the page.

**How it showed.** Two refused edits left one message, which named no mark. "May not be saved" stood beside "Nothing was changed", and "may not be released" over "This mark was released". A duplicate that was set to `open` stayed in its group. An empty build was refused in the API's words.
Blame's answer was gone after going back. Notes and buttons were out of reach at a phone's width. "Show new marks" counted old ones that moved up from the next page. A ticket with U+202E was reversed.

**Cause.** The page had one place for a message, kept no answer between visits, and had fixed widths. A status did not change `duplicate_of`.

**Fix.** Failures stack, and each names its mark. After a lost answer the page reads the mark before it doubts. It keeps the last 50 answers of blame, and has a narrow layout. The gateway clears `duplicate_of` with an edit that sets the status to `open` or clears it.

**Cost.** None.

**Test.** The tests in `tests/e2e/web/test_web_present.py` from `test_each_refused_edit_has_a_message` on.
