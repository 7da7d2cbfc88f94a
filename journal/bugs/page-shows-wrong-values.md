# The web page showed four kinds of value wrongly
Kind: verdict. State: fixed.

**Found by** a model tester of the clients.

**How it showed.** A comparison said "Not tried: step undefined". An array of 5,000 was `[1499]`. A Lua table with the key `#` was shown as that one value. A message to everyone was "To 0".

**Cause.** The page had its own idea of four things that the API sends: a pair of steps, the end of a list whose length is in doubt, a key that it took to be free for long integers, and the number for every client.

**Fix.** It reads each as it is sent. The key for long integers is now one that the answer does not contain.

**Cost.** None.

**Test.** `tests/e2e/web/test_web_truth.py::test_lists_tables_messages_and_untried_steps_are_shown_as_they_are`, seen to fail without the fix.
