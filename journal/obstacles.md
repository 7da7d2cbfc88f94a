# Saying at once that a build cannot be re-run

## The problem

A game that needed a shared library, or kept a pool of threads, had its marks "saved". Days later the first would not load, and the second hung, waiting for threads that a
restored process does not have. The doctor finds both, if someone runs it.

## The options

| Option | Why not |
|---|---|
| Re-run each room's first steps as it starts | It costs a restore just when all rooms start together, and a hang takes the step timeout to show |
| Apply the doctor's list of imports | A profiler's clock or an unused function would accuse a game that re-runs |
| Search the new world for outside addresses | Data that only looks like one would accuse a game too |
| **Report only what is all but certain, and costs a step nothing** | Kept |

The others were judged on paper. What is reported is a shared library, a `thread_local` that bypasses the runtime, a `dlopen` that worked, and a thread that outlives the
call that started it. The last two are counted as they happen, and not in an `OutsideWorld` scope.

The room still opens, since a playtest is worth more than its recording. The mark is still kept, with no step guaranteed, and commands still try it after a warning.

## Still open

Calls that cannot be recorded are [now reported too](unrecorded-calls.md), and so are [some instructions](unrecorded-instructions.md). A pointer to outside memory is not. The doctor and the automatic proof remain the full tests.
