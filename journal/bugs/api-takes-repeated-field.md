# The API took the last of a repeated field
Kind: wrong answer. State: fixed.

**Found by** a model tester.

**How it showed.** `{"dry_run": true, "dry_run": false}` released the mark.

**Cause.** The JSON library keeps the last value of a name.

**Fix.** A name that comes twice in an object gets 400, as a repeated parameter does.

**Cost.** None.

**Test.** `tests/e2e/cluster/test_api.py::test_a_field_that_is_given_twice_releases_nothing`.
