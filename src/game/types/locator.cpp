#include "game/types/locator.hpp"

#include <optional>

#include "base/error.hpp"
#include "game/types/extents.hpp"
#include "game/types/global_kinds.hpp"
#include "game/types/heap_blocks.hpp"

namespace tickrec::types {
namespace {

using ingame::kGlobalsAddress;
using ingame::kWorldAddress;

constexpr int kLongestPath = 64;

std::string plus(uint64_t offset) { return offset == 0 ? "" : fmt::format("+{}", offset); }

// A described value, on the way down to the byte at `target`.
struct Cursor {
  const Type* type;
  uint64_t address;
  std::string* path;  // Null if no name is wanted.

  // Moves to the field or element that holds `target`. Returns false if there is none.
  bool descend(const WorldView& world, uint64_t target) {
    const uint64_t offset = target - address;
    if (type->embeds_elements()) {
      const uint64_t stride = type->element->size;
      if (offset / stride >= type->size / stride) return false;
      if (type->is_nullable() && (offset >= stride || world.read<char>(address + stride) == 0)) {
        return false;
      }
      if (path != nullptr && !type->is_nullable()) *path += fmt::format("[{}]", offset / stride);
      address += offset / stride * stride;
      type = type->element;
      return true;
    }
    for (const Field& field : type->fields) {
      if (offset - field.offset >= field.type->size) continue;
      if (path != nullptr) *path = field_path(*path, field.name);
      address += field.offset;
      type = field.type;
      return true;
    }
    return false;
  }

  bool is_described_leaf() const {
    return type->kind != TICKREC_TYPE_OPAQUE && type->kind != TICKREC_TYPE_STRUCT;
  }
};

}  // namespace

class Locator::Index {
 public:
  explicit Index(const WorldView& world)
      : world_(world), pairing_(world.program(), world.program()), extents_(world, pairing_) {}

  // The outermost value in `target`'s extent that holds it. A string stands for its bytes.
  std::optional<Cursor> enter(uint64_t target, std::string* path) const {
    const Extent* extent = extents_.find(target);
    if (extent == nullptr || (target - extent->address) / extent->stride() >= extent->count) {
      return std::nullopt;
    }
    return enter(*extent, target, path, 0);
  }

  Place locate(uint64_t address) {
    Place place;
    if (std::optional<Cursor> cursor = enter(address, &place.name)) {
      while (cursor->descend(world_, address)) {
      }
      place.address = cursor->address;
      if (cursor->is_described_leaf()) {
        place.type = cursor->type;
      } else {
        place.name = (place.name.empty() ? "the root" : place.name) + plus(address - place.address);
        if (cursor->type->kind == TICKREC_TYPE_STRUCT) place.name += " (padding or undescribed)";
      }
      return place;
    }
    return {.name = name_undescribed(address), .address = address};
  }

  const WorldView& world() const { return world_; }

 private:
  // How the first search from the root and the globals reached a block.
  struct Route {
    uint64_t first_pointer = 0;  // In described memory or a global. 0 if nothing points to it.
    bool is_direct = true;
  };

  Cursor enter(const Extent& extent, uint64_t target, std::string* path, int depth) const {
    const uint64_t index = (target - extent.address) / extent.stride();
    if (path != nullptr && extent.container != nullptr) {
      name_container(extent, *path, depth);
      if (extent.match != nullptr && !extent.container->original->is_nullable()) {
        *path += fmt::format("[{}]", extent.first_index + index);
      }
    }
    if (extent.match == nullptr)
      return {extent.container->original, extent.container_address, path};
    return {extent.match->original, extent.address + index * extent.stride(), path};
  }

  void name_container(const Extent& extent, std::string& path, int depth) const {
    if (depth == kLongestPath) {
      path = "...";
      return;
    }
    Cursor cursor =
        enter(extents_.container_of(extent), extent.container_address, &path, depth + 1);
    while (cursor.descend(world_, extent.container_address)) {
    }
  }

  std::string name_undescribed(uint64_t address) {
    if (const elf::Symbol* symbol = world_.program().file().symbol_at(address)) {
      return (address >= kWorldAddress ? "global " : "") + display_name(*symbol) +
             plus(address - symbol->address);
    }
    if (address - kWorldAddress >= world_.world().size()) return fmt::format("{:#x}", address);
    if (address < kGlobalsAddress) return "the world's header" + plus(address - kWorldAddress);
    const uint64_t heap = world_.read<ingame::WorldHeader>(kWorldAddress).heap_begin;
    if (address < heap) return "unused space among the globals" + plus(address - kGlobalsAddress);
    if (world_.program().definition().owns_its_memory) return "saved state" + plus(address - heap);

    if (!blocks_) trace_blocks();
    const HeapBlocks::Block* block = blocks_->target_of(address);
    if (block == nullptr || address == block->payload + block->size) {
      return "free space or bookkeeping in the heap" + plus(address - heap);
    }
    const Route& route = routes_[block - blocks_->all().data()];
    const std::string what =
        fmt::format("({}){}", class_of(*block), plus(address - block->payload));
    if (route.first_pointer == 0) return "a block that nothing points to " + what;
    return locate(route.first_pointer).name + (route.is_direct ? " -> " : " -> ... -> ") + what;
  }

  std::string class_of(const HeapBlocks::Block& block) const {
    const elf::Symbol* symbol = world_.program().file().symbol_at(world_.read(block.payload));
    const auto name = symbol != nullptr ? class_of_vtable(*symbol) : std::nullopt;
    return name.value_or(fmt::format("{} bytes", block.size));
  }

  // Any word that looks like a pointer is taken for one.
  void trace_blocks() {
    blocks_.emplace(world_);
    routes_.resize(blocks_->all().size());
    std::vector<size_t> reached;
    const auto follow = [&](uint64_t address, uint64_t size, const Route* from) {
      for_each_word(world_, address, size, [&](uint64_t word, uint64_t value) {
        const HeapBlocks::Block* block = blocks_->target_of(value);
        if (block == nullptr) return;
        const size_t index = block - blocks_->all().data();
        if (routes_[index].first_pointer != 0) return;
        routes_[index] = from != nullptr ? Route{from->first_pointer, false} : Route{word, true};
        reached.push_back(index);
      });
    };
    for (const Extent* extent : extents_.distinct()) {
      if (extent->match != nullptr)
        follow(extent->address, extent->count * extent->stride(), nullptr);
    }
    for (const elf::Symbol& global : world_.program().file().symbols()) {
      if (global.address >= kGlobalsAddress) follow(global.address, global.size, nullptr);
    }
    for (size_t i = 0; i < reached.size(); ++i) {
      const HeapBlocks::Block& block = blocks_->all()[reached[i]];
      if (extents_.find(block.payload) == nullptr) {
        follow(block.payload, block.size, &routes_[reached[i]]);
      }
    }
  }

  WorldView world_;
  Pairing pairing_;
  Extents extents_;
  std::optional<HeapBlocks> blocks_;
  std::vector<Route> routes_;
};

Locator::Locator(const WorldView& world) : index_(std::make_unique<Index>(world)) {}
Locator::~Locator() = default;

Place Locator::locate(uint64_t address) const { return index_->locate(address); }

const Type* Locator::type_at(uint64_t address) const {
  std::optional<Cursor> cursor = index_->enter(address, nullptr);
  if (!cursor) return nullptr;
  while (cursor->descend(index_->world(), address)) {
  }
  return cursor->is_described_leaf() ? cursor->type : nullptr;
}

std::optional<std::string> Locator::path_of_target(uint64_t address, const Type* target) const {
  std::string path;
  std::optional<Cursor> cursor = index_->enter(address, &path);
  if (!cursor) return std::nullopt;
  while (cursor->address != address || (target != nullptr && cursor->type != target)) {
    if (cursor->descend(index_->world(), address)) continue;
    // A pointer into a string, a base class or an undescribed member has no path of its own.
    return std::nullopt;
  }
  return path;
}

}  // namespace tickrec::types
