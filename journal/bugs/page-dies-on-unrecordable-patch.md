# The web page threw on a report with no patched part
Kind: promise. State: fixed.

**Found by** a model tester.

**How it showed.** The page showed no comparison for a patch that calls `pipe`.

**Cause.** Such a report has `patched: null`, and the page's type for it said that could not be.

**Fix.** The type allows it, so the compiler asks for the test. The types of reports, marks, inspections and the status were read
against what the API writes, and no other part that can be `null` or absent is declared as always there.

**Cost.** None.

**Test.** `tests/e2e/web/test_web_truth.py::test_a_patch_that_calls_what_no_room_records_is_explained`, seen to fail without the fix.
