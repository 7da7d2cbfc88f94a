// __builtin_cpu_supports(), and functions with a version for each kind of processor, go by the
// processor that created the world.
#pragma once

namespace tickrec::ingame {

// Once in each process.
void remember_machines_processor();
// As a world is created.
void ask_for_processor_model();
// As each call starts. It must run aside.
void take_processor_model();
// For those of an engine that owns its memory.
void take_processor_model_for_constructors();

}  // namespace tickrec::ingame
