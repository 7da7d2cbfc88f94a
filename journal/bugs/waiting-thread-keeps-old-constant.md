# A waiting thread kept an old constant
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** A patch tuned an `extern const` that a worker had loaded before its loop. The verdict was "No difference".

**Cause.** A graft asked only whether the code of a waiting function had changed.

**Fix.** A waiting function of a thread or a fibre that refers to a changed constant is an obstacle too. A result that it keeps of a changed pure function is
not found.

**Cost.** Such a patch plays from step 0.

**Test.** `test_a_waiting_thread_does_not_keep_an_old_constant` in `tests/e2e/servers/test_threads.py`.
