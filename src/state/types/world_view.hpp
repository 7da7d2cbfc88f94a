#pragma once

#include <cstring>
#include <functional>
#include <map>

#include "game/runtime/layout.hpp"
#include "state/types/program.hpp"

namespace tickrec::types {

// What a patch's new globals hold, by address, if they lie outside its world.
using SideMemory = std::map<uint64_t, Bytes>;

// One build's world, wherever its bytes are: in place, in a copy, or mapped from another process.
// Every read is checked, so that a damaged world throws kDamaged instead of crashing its reader.
class WorldView {
 public:
  // Both must outlive the view. The bytes may change between uses.
  WorldView(const Program& program, BytesView world) : program_(&program), world_(world) {}
  // For a world that may grow between uses. `world` itself must outlive the view.
  static WorldView following(const Program& program, const BytesView& world) {
    WorldView view(program, {});
    view.followed_ = &world;
    return view;
  }

  // `side` must outlive the result. Without it, those globals cannot be read as they are now.
  WorldView with(const SideMemory& side) const {
    WorldView view = *this;
    view.side_ = &side;
    return view;
  }

  // For a world whose bytes come on demand: `fetch` is called with each range before it is read,
  // except through world(). It must outlive the result.
  using Fetch = std::function<void(uint64_t address, uint64_t size)>;
  WorldView fetching(const Fetch& fetch) const {
    WorldView view = *this;
    view.fetch_ = &fetch;
    return view;
  }

  const Program& program() const { return *program_; }
  BytesView world() const { return followed_ != nullptr ? *followed_ : world_; }
  ingame::WorldHeader header() const;

  // `address` is the game's own, in the world, on a thread's stack or in the library's constants.
  BytesView bytes(uint64_t address, uint64_t size) const {
    if (!has(address, size)) return constant_bytes(address, size);
    if (fetch_ != nullptr) [[unlikely]]
      (*fetch_)(address, size);
    return {&world()[address - ingame::kWorldAddress], size};
  }
  // Whether these bytes are in the world itself.
  bool has(uint64_t address, uint64_t size = 1) const {
    const uint64_t offset = address - ingame::kWorldAddress;
    return offset < world().size() && size <= world().size() - offset;
  }
  // Whether a server's thread is using them.
  bool has_on_stack(uint64_t address, uint64_t size) const;
  // Either of those.
  bool has_state(uint64_t address, uint64_t size) const {
    return has(address, size) || has_on_stack(address, size);
  }
  // Whether the game can write there though no recording has it: in an OWN_MEMORY engine's globals,
  // or one that is TICKREC_OUTSIDE. bytes() gives what the file starts it with, which is no step's.
  bool is_unrecorded(uint64_t address) const;
  // The bytes from there to the next zero, or nothing if they cannot be read.
  std::optional<std::string_view> text_at(uint64_t address) const;
  template <typename T = uint64_t>
  T read(uint64_t address) const {
    T value;
    std::memcpy(&value, bytes(address, sizeof value).data(), sizeof value);
    return value;
  }

 private:
  BytesView outside_from(uint64_t address) const;
  BytesView constant_bytes(uint64_t address, uint64_t size) const;

  const Program* program_;
  BytesView world_;
  const BytesView* followed_ = nullptr;
  const SideMemory* side_ = nullptr;
  const Fetch* fetch_ = nullptr;
};

}  // namespace tickrec::types
