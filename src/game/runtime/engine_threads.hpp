// An engine that owns its memory may switch stacks and start threads. Its world's threads are the
// one that calls it, and those that one of them starts outside any OutsideWorld scope.
#pragma once

namespace tickrec::ingame {

// As a call begins.
void note_calling_thread();
// For a new thread of the engine, before and after its work. A thread that is not announced is
// outside the world.
void begin_engines_thread(bool is_inside);
void end_engines_thread();
bool is_engines_thread();

}  // namespace tickrec::ingame
