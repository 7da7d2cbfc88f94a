#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace tickrec::game {

// The arguments of a call. The first two members are the x86-64 ABI's register save area.
struct ImportCall {
  std::array<uint64_t, 6> integers;
  std::array<std::array<char, 16>, 8> vectors;
  void* on_stack;
  uint64_t vector_count;

  uint64_t operator[](size_t index) const { return integers[index]; }
};

// Marks all that a call will write in the world.
using MarkWrites = void (*)(const ImportCall& call);

// Null for a function that cannot write the world. One that is not known here might keep a pointer,
// start a thread, sleep or end the process, so calling it removes the marks first.
MarkWrites writes_of(std::string_view import);

// Whether something that the game reaches directly, such as a variable, cannot write the world.
bool is_harmless_without_gate(std::string_view import);

}  // namespace tickrec::game
