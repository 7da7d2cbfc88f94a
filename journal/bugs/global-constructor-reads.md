# What an engine's global constructors read was not recorded
Kind: re-run. State: partly fixed.

**Found by** a model tester, as global-constructor-reads, and K18.

**How it showed.** A global was made from `getenv`, a file or `arc4random`. Marks diverged, and a patch that began to use the global was "No difference". `__builtin_cpu_supports` gave a constructor the re-running machine's answer.

**Cause.** The constructors ran as the library was loaded, before a room had a log or a re-run its answers.

**Fix.** They now run at the start of the first call. Their variables, `sysconf` values, ids, random bytes, folders, files' status and files that are opened only to read are recorded as set-up, and given again as to one static. The processor's model is the room's. The engine must be built again. A re-run asks its own machine about whatever the room's constructors did not, so a rebuilt patch agrees with an old mark.

To run them wholly inside the world was rejected. A constructor that starts a logger, opens its log or loads a library works today, and would be refused or break. Their `rand()` and their clock, which stands at 0, are already the same in every process.

The first version filed these readings with set-up's others, and left folders out. A constructor that made a folder then still found none, `copy_file` failed, and a re-run that was told of a folder could not list it. Each question now has its own version. A constructor that read over 64 MiB also diverged, in large-constructor-read-diverges, since the player sent all that back in one answer. It now sends none of it.

**Still open:** a mapping that is shared or of over 256 MiB, and `rdtsc`, `rdrand` or `cpuid` in a constructor. A patch's constructor that reads something new gets the re-run's own answer, as in 0.2.0, since a mark does not say whether its constructors were recorded. An instruction's stub may call no import, so it cannot ask for an old answer.

**Cost.** A file that a constructor opens to read, and leaves open, can no longer be read by a thread outside the world.

**Test.** `test_engines_answers.py`, from `test_a_global_may_be_made_from_what_its_constructor_reads` on. `test_a_global_may_be_made_from_an_instructions_result` and `test_a_patch_whose_constructor_reads_something_new_is_not_passed` are expected to fail.
