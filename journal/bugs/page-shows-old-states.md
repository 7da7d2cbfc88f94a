# The web page showed a failure as a value, and old states as present ones
Kind: wrong answer. State: fixed.

**Found by** two model testers, who compared the page with the commands.

**How it showed.** A build that no worker had looked like a world in which every value differs. A link's lone `from` was dropped, and a history did not name its steps.
Purged marks looked restorable. Groups and tags stayed old. An edit was stored while the page said that it was not, and a user's own edit refused their release.
A bad token in a link replaced a good one.

**Cause.** Any "not found" was taken for an absent value. Several views were drawn once from a mark that goes on changing. Edits and releases were sent without regard to those before them.

**Fix.** A path is absent only if that side's world can be had. A released mark's page and the list's groups are polled, and rows follow their mark.
A release waits for the page's edits, and an edit that was made behind a refused one is not sent. A link's token is tried before it replaces another.

**Cost.** One more request for an absent value, and one for each refresh of a list by bug. A released mark's page asks every 3 s.

**Test.** `tests/e2e/web/test_web_present.py`. The icon's address and the focus on "Sign in again" were mended too, and have no test.
