# With one of two zones lost, checks and patches were refused
Kind: refusal. State: fixed.

**Found by** a model tester.

**How it showed.** In `lost-zone-refuses-verdicts`, `rerun --check` and `--build` exited 2 for every mark, since three silent recorders "may have a wider window". 0.2.0 answered.

**Cause.** With no quorum, a look-up counted silent recorders and ignored where they are. A saved widening is on three machines in two zones.

**Fix.** A survey names the silent. They can hide no window if they are on fewer than three machines, or all in one zone while a holder in another answers. If any is unnamed, as when a recorder of 0.2.0 leads the survey, the doubt stays.

**Cost.** Three silent machines that are not one zone, with no quorum, still refuse a verdict: nothing that answers can tell whether the mark was widened on them. A widening from before the cluster had a second zone is trusted to have been spread since.

**Test.** `WithoutGateways.OneSilentZoneHidesNoWindowButSilenceInTwoMay` and `test_a_check_gives_its_verdict_though_one_of_two_zones_is_lost`.
