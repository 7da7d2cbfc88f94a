# With the start gone, a patch's own past is unknown
Kind: verdict. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** A patch that changes step 200 exits 0 on a window near step 3000. One that relies on what it would have made in step 100 is said to crash.

**Cause.** The steps that would [confirm the graft](graft-is-not-confirmed.md) are gone. The report names them.

**Fix.** None is possible without those steps, except to refuse every such mark.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_verdicts.py`: `test_with_the_start_gone_a_change_before_the_window_is_not_passed`, `test_nor_is_a_patch_that_relies_on_its_own_past_said_to_crash`.
