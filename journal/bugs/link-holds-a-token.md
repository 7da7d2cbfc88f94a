# A link held an operator's token, and a tab acted for someone who had signed out
Kind: access. State: fixed.

**Found by** a model tester, in Chromium.

**How it showed.** "Watch it again" could be copied with the token in it. After signing in as another in one tab, the first assigned marks to the old name, and "Sign in again" showed no form.

**Cause.** The link reused the address that signs in. Each tab asked once who it was, though all share the token.

**Fix.** The link has no token, and only a click on it signs in. A tab starts again when another changes the token, and asks who it is for each view.

**Cost.** One more request for each view.

**Test.** `tests/e2e/web/test_web_truth.py::test_the_link_to_a_new_mark_holds_no_token` and `test_a_tab_follows_another_that_signs_out_or_in`, seen to fail without the fix.
