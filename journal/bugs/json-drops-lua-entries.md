# JSON kept one entry of a Lua table whose keys are handles
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `inspect --json`, the API and the page showed one of five entries that were keyed by coroutines.

**Cause.** They all had one name. Only tables were numbered.

**Fix.** Every key that is no number, text or boolean is numbered.

**Cost.** None.

**Test.** `tests/e2e/replay/test_hidden_parts.py::test_json_has_every_entry_of_a_table_that_is_keyed_by_objects`, seen to fail without
the fix.
