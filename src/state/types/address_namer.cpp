#include "state/types/address_namer.hpp"

#include "base/error.hpp"
#include "state/types/census.hpp"
#include "state/types/threads.hpp"

namespace tickrec::types {
namespace {

using ingame::kGlobalsAddress;
using ingame::kWorldAddress;

std::string plus(uint64_t offset) { return offset == 0 ? "" : fmt::format("+{}", offset); }

// Whether the pointer that first led there is declared to point to bytes.
bool leads_to_bytes(const Region& region) {
  const Type* element = region.holder != nullptr ? region.holder->original().element : nullptr;
  return element != nullptr && element->is_byte();
}

bool has_member(const Type& holder, uint64_t offset, const Type& member) {
  if (holder.kind == Kind::kArray)
    return has_member(*holder.element, offset % holder.element->size, member);
  const auto leads_there = [&](const Field& field) {
    if (offset < field.offset || offset - field.offset >= field.type->size) return false;
    return (offset == field.offset && is_same_type(*field.type, member)) ||
           has_member(*field.type, offset - field.offset, member);
  };
  return holder.kind == Kind::kStruct && std::ranges::any_of(holder.fields, leads_there);
}

}  // namespace

class AddressNamer::Index {
 public:
  explicit Index(const WorldView& view)
      : world(view), census(world, starts(), [this](const Type& type, uint64_t) {
          return &matches_.of(type, type);
        }) {}

  std::string name(uint64_t address, const Type* target) {
    if (ingame::is_on_thread_stack(address)) return name_on_stack(address, target);
    Census::Leaf leaf = census.leaf_at(address);
    if (leaf.region == nullptr && world.has(address) && address >= heap_begin()) {
      census.follow_untyped();
      leaf = census.leaf_at(address);
    }
    if (leaf.region == nullptr) return name_unreached(address);
    const bool is_in_string = leaf.match != nullptr && leaf.match->original().is_string();
    return census.path_to(*leaf.region, is_in_string ? leaf.address : address, target);
  }

 private:
  uint64_t heap_begin() const { return world.read<ingame::WorldHeader>(kWorldAddress).heap_begin; }

  std::vector<Census::Start> starts() {
    std::vector<Census::Start> starts;
    try {
      const Type* root = world.root_type();
      if (root != nullptr && root->kind == Kind::kOpaque) root = nullptr;
      starts.push_back(
          {root != nullptr ? &matches_.of(*root, *root) : nullptr, world.header().root, nullptr});
    } catch (const Error&) {
      starts.clear();  // The globals can be named even so.
    }
    for (const elf::Symbol& global : world.program().globals()) {
      const Catalogue::Global* declared = world.types().global(global);
      const Type& type =
          declared != nullptr ? *declared->type : opaque_.emplace_back(Type{.size = global.size});
      starts.push_back({&matches_.of(type, type), global.address, &global});
    }
    if (!starts.empty()) locals_ = all_locals(world);
    for (const auto& [name, type, address, frame, key] : locals_) {
      starts.push_back({&matches_.of(*type, *type), address,
                        &names_of_locals_.emplace_back(elf::Symbol{.name = name})});
    }
    return starts;
  }

  std::string name_on_stack(uint64_t address, const Type* target) const {
    for (const Region& region : census.regions()) {
      if (region.global != nullptr && address >= region.address && address < region.end())
        return census.path_to(region, address, target);
    }
    return fmt::format("({:#x}, on a thread's stack)", address);
  }

  std::string name_unreached(uint64_t address) {
    if (const elf::Symbol* symbol = world.program().file().symbol_at(address))
      return display_name(*symbol) + plus(address - symbol->address);
    if (!world.has(address)) return fmt::format("{:#x}", address);
    if (address < kGlobalsAddress) return "the world's header" + plus(address - kWorldAddress);
    const uint64_t heap = heap_begin();
    if (address < heap) return "unused space among the globals" + plus(address - kGlobalsAddress);
    if (world.program().definition().owns_its_memory) return "saved state" + plus(address - heap);
    const std::optional<Block> block = world.blocks().target_of(address);
    if (!block || address == block->end())
      return "free space or bookkeeping in the heap" + plus(address - heap);
    return fmt::format("a block that no known pointer leads to ({} bytes){}", block->size,
                       plus(address - block->payload));
  }

  Matches matches_;
  std::deque<Type> opaque_;
  std::vector<Local> locals_;
  std::deque<elf::Symbol> names_of_locals_;

 public:
  TypedWorld world;
  Census census;
};

AddressNamer::AddressNamer(const WorldView& world) : index_(std::make_unique<Index>(world)) {}
AddressNamer::~AddressNamer() = default;

Place AddressNamer::locate(uint64_t address) const { return {index_->name(address, nullptr)}; }

const Type* AddressNamer::type_at(uint64_t address) const {
  const Match* match = index_->census.leaf_at(address).match;
  const bool is_known = match != nullptr && !match->original().is_storage() &&
                        match->original().kind != Kind::kStruct;
  return is_known ? &match->original() : nullptr;
}

bool AddressNamer::is_typed(uint64_t address) const {
  const Region* region = index_->census.leaf_at(address).region;
  return region != nullptr && region->match != nullptr;
}

bool AddressNamer::is_embedded(uint64_t address, uint64_t size) const {
  const Region* region = index_->census.leaf_at(address).region;
  if (region == nullptr || region->match == nullptr) return false;
  return (region->holder != nullptr && !region->holder->original().is_pointer()) ||
         (address - region->address) % region->stride() + size < region->stride();
}

std::string AddressNamer::name_of_target(uint64_t address, const Type* target) const {
  if (const std::optional<Run> object = index_->world.object_at(address);
      object && (target == nullptr || target->is_polymorphic))
    return index_->name(object->address, object->type);
  return index_->name(address, target != nullptr ? target : &Census::kVoid);
}

bool AddressNamer::is_a_member(uint64_t address, const Type& type) const {
  const Region* region = index_->census.leaf_at(address).region;
  return region != nullptr && region->match != nullptr && region->stride() > 0 &&
         has_member(region->match->original(), (address - region->address) % region->stride(),
                    type);
}

std::vector<Held> AddressNamer::all_held() const {
  index_->census.follow_untyped();
  std::vector<Held> all;
  for (const Region& region : index_->census.regions()) {
    if (region.from == nullptr || region.is_in_lua) continue;
    all.push_back({region.address, region.count * region.stride(), region.holder_address,
                   region.holder == nullptr || region.holder->original().is_pointer()});
  }
  return all;
}

bool AddressNamer::is_equal_route(uint64_t pointer_address) const {
  const uint64_t target = index_->world.read(pointer_address);
  const Region* region = index_->census.leaf_at(target).region;
  return region != nullptr && region->address == target && region->match != nullptr &&
         !region->is_inferred && region->holder != nullptr &&
         region->holder->original().kind == Kind::kPointer;
}

bool AddressNamer::is_first_route(uint64_t pointer_address) const {
  const uint64_t target = index_->world.read(pointer_address);
  const Region* region = index_->census.leaf_at(target).region;
  if (region == nullptr) return false;
  // Nothing says which of several plain pointers owns an array, so all the nearest do.
  const bool is_array =
      region->address == target &&
      (region->is_inferred || (region->match == nullptr && leads_to_bytes(*region)));
  if (region->holder_address == pointer_address) return region->match != nullptr || is_array;
  const Region* own = is_array ? index_->census.leaf_at(pointer_address).region : nullptr;
  return is_array && (own != nullptr ? own->depth + 1 : 0) == region->depth;
}

}  // namespace tickrec::types
