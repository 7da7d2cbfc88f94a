# A widened mark stayed unverified if its earlier window's proof was stored last
Kind: promise. State: fixed.

**Found by** a model tester of the core, by reading the code.

**How it showed.** The wider window was verified, and a proof of the narrower one was then stored over it. The mark had no proof from then on.

**Cause.** Gateways offered the mark again, but the worker remembered that window as done.

**Fix.** A worker passes over a window only while its own proof of it is under way, or is still the newest.

**Cost.** One call to a gateway for each offer that is passed over.

**Test.** `tests/e2e/cluster/test_widening.py::test_a_widened_mark_is_verified_again_if_an_earlier_windows_proof_is_stored_last`, seen to fail without the fix.
