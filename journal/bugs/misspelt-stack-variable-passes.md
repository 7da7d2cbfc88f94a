# A check passed on a stack variable that was misspelt or removed
Kind: verdict. State: fixed.

**Found by** a model tester (misspelt-stack-variable-passes).

**How it showed.** `world["main::castel"]` was `nil` in every step, so the manual's `if castle then` passed.

**Cause.** Any name with `::` was taken for a variable of a function in which no thread was waiting.

**Fix.** It is an error if no function of the build has that variable. So it is if a thread waits where the variable is declared, and the compiler has removed it or split it up.
The first try also refused one that is a constant at one wait and in a register at the others, as a model tester showed (stack-check-refused-at-first-wait). An integer or a `bool` now reads as that constant, and any other is `nil` there, as before.

**Cost.** The first `nil` reads all of the build's debug information. A variable that has a place elsewhere in its function, but none where the thread waits, is still `nil`, as one that is no longer needed is.

**Test.** `test_a_stack_variable_is_nil_only_while_no_thread_waits_there` and the next in `tests/e2e/servers/test_looking_at_threads.py`.
