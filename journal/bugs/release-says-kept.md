# `release` said that it had kept a mark which it had released
Kind: verdict. State: fixed.

**Found by** a model tester, whose check of its record caught it.

**How it showed.** "Released 0 marks. Kept 1", exit 3, in 8 of 16 tries with one gateway cut off from the holders and one holder's disk stalled for a second.

**Cause.** After 250 ms the command asked a second gateway too, and printed the first answer. The slower gateway went on to release. In the same way, when all gateways failed only the last was quoted, which might say that nothing was changed.

**Fix.** A release by filter goes to the next gateway only if one fails. If the next then keeps a mark, the command says that the first may have released it. When all fail, each reason is quoted.

**Cost.** If the gateway freezes between the search and the release, the command fails after 10 s and must be run again.

**Test.** `tests/e2e/cluster/test_releases.py::test_a_slow_release_by_filter_is_not_put_to_a_second_gateway`, seen to fail without the fix. The two messages have no test.
