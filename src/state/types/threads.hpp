// A server's threads, as they wait between two steps: see game/runtime/thread_table.hpp.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "game/runtime/thread_table.hpp"
#include "state/types/world_view.hpp"

namespace tickrec::types {

struct ThreadEntry {
  uint64_t address = 0;
  ingame::ThreadRecord record{};
};
// Empty unless it is a server's world. Throws kDamaged.
std::vector<ThreadEntry> threads_of(const Program& program, BytesView world);
// From that address to the top of its stack. Empty unless a thread is using it.
BytesView stack_from(const Program& program, BytesView world, uint64_t address);

struct Frame {
  uint64_t next = 0;         // The instruction at which it will go on.
  uint64_t instruction = 0;  // An address in the one at which it waits.
  uint64_t begin = 0;
  uint64_t end = 0;
  // Where on the stack each of its registers is kept, by DWARF's numbers. 0 if it is not.
  std::array<uint64_t, 16> registers{};
};
// The innermost first. The last ends at the stack's top, unless one could not be unwound.
std::vector<Frame> frames_of(const WorldView& world, const ingame::ThreadStack& stack);
// Whether its function is tickrec's own.
bool is_runtimes(const Program& program, const Frame& frame);

struct Local {
  std::string name;  // Such as "serve::players".
  const Type* type = nullptr;
  uint64_t address = 0;
  Frame frame;
  std::string key;  // From all_locals(). It does not depend on what other threads have.
};
std::vector<Local> locals_of(const WorldView& world, const Frame& frame);
// Of all threads in order, each from the outermost frame in. A name that is taken gets its thread's
// number, as in "work::item#5", and then a count, as in "work::item#5#2".
std::vector<Local> all_locals(const WorldView& world);

}  // namespace tickrec::types
