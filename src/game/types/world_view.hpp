#pragma once

#include "game/runtime/layout.hpp"
#include "game/types/program.hpp"

namespace tickrec::types {

// One build's world, wherever its bytes are: in place, in a copy, or mapped from another process.
// Every read is checked, so that a damaged world throws kDamaged instead of crashing its reader.
class WorldView {
 public:
  // Both must outlive the view. The bytes may change between uses.
  WorldView(const Program& program, BytesView world) : program_(&program), world_(world) {}

  const Program& program() const { return *program_; }
  BytesView world() const { return world_; }
  ingame::WorldHeader header() const;

  // `address` is the game's own, in the world or in the library's constants.
  BytesView bytes(uint64_t address, uint64_t size) const;
  template <typename T = uint64_t>
  T read(uint64_t address) const {
    return ByteReader(bytes(address, sizeof(T))).fixed<T>();
  }

 private:
  const Program* program_;
  BytesView world_;
};

}  // namespace tickrec::types
