# A monitor's token locked the web page
Kind: usability. State: fixed.

**Found by** a model tester.

**How it showed.** A link with such a token replaced a good one. Every view then failed, with no way to sign in or out (monitor-token-locks-page).

**Cause.** The page knew only 401 as a bad token.

**Fix.** A link's token must be able to list marks. A 403 leads to the form for signing in.

**Cost.** None.

**Test.** `tests/e2e/web/test_web_present.py::test_a_monitors_token_locks_nobody_out`.
