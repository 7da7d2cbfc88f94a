# An engine's static start time diverged
Kind: re-run. State: fixed.

**Found by** a model tester, as a lead of [the engines' finds](engines-and-take-overs.md).

**How it showed.** A function had `static const auto start = steady_clock::now()`. Its marks diverged.

**Cause.** A restored engine builds its statics again, and only their random numbers were given again.

**Fix.** A look at a clock under a static's guard is kept as a draw is. The two are counted apart, so a rebuilt patch still finds the random numbers of an old mark. The engine must be built again.

**Cost.** Each such look logs about 35 bytes, once.

**Test.** The case `clock` of `test_engines_answers.py::test_a_take_over_keeps_the_random_numbers_and_times_of_statics`.
