# A mark never re-ran if the world kept what rdtsc, cpuid or a raw syscall gave
Kind: re-run. State: partly fixed.

**Found by** the model that wrote the first watch for them, and shown by a model tester.

**How it showed.** The result came through a return or a float, or the game ran without write marks. F8 said "saved", and the re-run diverged.

**Cause.** A room only followed such a value to a nearby store ([the earlier entry](../unrecorded-instructions.md)), which can never be complete.

**Fix.** They are recorded. As a game is linked, each such instruction and as many neighbours as a jump needs are moved to a stub, which runs it and then passes its result through the log. That needs no signal. To refuse any that runs was the other choice, but it would refuse profilers that re-run today. A raw `syscall` that is not an id, the time, a write or a sleep is named as an obstacle. The search for stores is gone. A model tester then found that the stub left the real reading on the stack, that a wait ran long past the limit, that a piped source was linked empty, and that a raw `getcpu` and an instruction with no room for a jump (`zone(__rdtsc())` between two calls) made harmless profilers `cannot_rerun`. Those are mended. Such an instruction now gets a short jump, to a long one for which other instructions nearby make way. If nothing within 128 bytes can, it is an obstacle. [Shifted readings](rdtsc-saved-but-diverges.md) have an entry of their own. The results are logged as a step ends, so the step that a room died in had none. The room's handler for a crash or a hang now logs what there is, and takes that back if the step goes on.

Assembly with no size is found by following calls and jumps from known code, and from each symbol that is typed as a function.

Still open: assembly with no type that only a pointer leads to, and any that does not decode. Its bytes cannot be told from data, and a jump written into a table would break a game that works. To refuse any such bytes that look like `rdtsc` would refuse two bytes of any table. Nor are an `OWN_MEMORY` engine's own threads and fibres recorded, which have no order to give results back in.

**Cost.** Games must be rebuilt. One that has such an instruction is linked twice. Each reading costs a call and a few bytes of log. A raw `syscall` of another kind now gives `cannot_rerun`, unless `TICKREC_ALLOW_IMPORTS` names `syscall`. A debugger's breakpoint must not be put in the middle of the five bytes of such a jump.

**Test.** `tests/e2e/replay/test_instructions.py::test_a_reading_that_the_world_keeps_is_given_again`, seen to fail without the fix, and `test_an_instruction_with_no_room_for_a_jump_is_given_again`. `test_the_step_that_a_room_dies_in_has_its_readings` was seen to fail too, and so was `test_an_instruction_in_assembly_with_no_size_is_given_again`, whose `untyped` case still is expected to. `tests/e2e/patch/test_older_builds.py` has what e554561's builds still get.

**What is still open.** Expected to fail, in `tests/e2e/replay/test_open_reruns.py`: `test_so_does_one_that_keeps_what_rdtsc_gave`.
