// The variables that a game's code names, as opposed to those that its root leads to.
#pragma once

#include "state/types/world_view.hpp"

namespace tickrec::types {

// A global, a function's static, a thread_local or the guard of one. A struct is its members.
struct Static {
  std::string path;  // A guard has that of what it guards.
  uint64_t address = 0;
  uint64_t size = 0;
  const elf::Symbol* symbol = nullptr;  // Of the whole variable.
  bool is_functions_own = false;
  // The value that it stands for. The type is null if it is not known.
  const Type* type = nullptr;
  uint64_t value_address = 0;
  // For a thread_local: the word that points to its block, once that is allocated.
  uint64_t holder = 0;
  BytesView first_bytes;  // Before any code has run. Zeros follow them.

  bool exists_in(const WorldView& world) const { return holder == 0 || world.read(holder) != 0; }
  // Without the zeros at their end.
  BytesView bytes_in(const WorldView& world) const;
  // Of its value and all that this owns, wherever that lies.
  uint64_t digest_in(const WorldView& world) const;
};

// Those of the game's own that no longer have their first bytes. They last as long as its program,
// and suit any earlier or later world of that room.
std::vector<Static> written_statics(const WorldView& world);

}  // namespace tickrec::types
