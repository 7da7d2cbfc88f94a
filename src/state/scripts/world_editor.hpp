#pragma once

#include <span>
#include <vector>

#include "state/types/world_view.hpp"

namespace tickrec::scripts {

// Changes a world's bytes while no code of its game runs, and can take all of that back.
class WorldEditor : public types::WorldView {
 public:
  WorldEditor(const types::Program& program, std::span<char> world)
      : WorldView(program, {world.data(), world.size()}), bytes_(world) {}

  // Throws kDamaged if that is not in the world.
  void write_bytes(uint64_t address, BytesView bytes);
  template <typename T>
  void write(uint64_t address, const T& value) {
    write_bytes(address, {reinterpret_cast<const char*>(&value), sizeof value});
  }
  // A block of zeros that the game may free. It comes from the reserve, or else from the top of the
  // largest free block, so that the game's small blocks get the addresses that they would have got.
  // Throws kRefused if there is no room.
  uint64_t allocate(uint64_t size);
  // A new block with these values. 0 if there are none.
  template <typename Values>
  uint64_t store(const Values& values) {
    const auto bytes = std::as_bytes(std::span(values));
    if (bytes.empty()) return 0;
    const uint64_t address = allocate(bytes.size());
    write_bytes(address, {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
    return address;
  }
  void undo_all();

 private:
  uint64_t cut_from_top(uint64_t block, uint64_t bytes);
  void set_first(size_t list, uint64_t block);

  std::span<char> bytes_;
  std::vector<std::pair<uint64_t, Bytes>> overwritten_;
};

}  // namespace tickrec::scripts
