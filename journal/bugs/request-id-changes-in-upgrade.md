# A request that is repeated across a gateway's upgrade gets 409
Kind: promise. State: open.

**Found by** the model that fixed [request-id-ignores-version](request-id-ignores-version.md), whose cost it is.

**How it showed.** An edit with a `version` and a `request_id` went to a gateway of 0.2.0, and its repeat to a later one. Someone had changed that field in between. The repeat got 409, though the edit had taken effect.
Otherwise it gets 200, and the history has the edit twice, as a model tester showed (upgrade-repeats-an-edit).

**Cause.** The later gateway makes the version part of the request's id, so the ledger takes the repeat for a new request, and finds that the mark has changed.

**Fix.** None was built. A new gateway could ask again under 0.2.0's id after each 409. That would double the refusals that the ledger stores, for ever, to mend one hour of one upgrade.
It would also not help a repeat that goes from a new gateway to an old one. A repeat undoes nothing either way, and the upgrade page warns of both.

**Test.** Expected to fail, in `tests/e2e/cluster/test_upgrade.py`: `test_a_request_that_is_repeated_across_a_gateways_upgrade_gets_its_first_outcome`.
