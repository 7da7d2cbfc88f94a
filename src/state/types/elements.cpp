#include "state/types/elements.hpp"

#include <algorithm>

#include "base/limits.hpp"

namespace tickrec::types {
namespace {

void require(bool condition, uint64_t address) {
  if (!condition) fail(Cause::kDamaged, "the container at {:#x} is damaged", address);
}

class ContainerReader {
 public:
  ContainerReader(const WorldView& world, const Type& type, uint64_t address)
      : world_(world),
        type_(type),
        address_(address),
        stride_(type.element != nullptr ? type.element->size : 1) {}

  Elements read() const {
    switch (type_.kind) {
      case Kind::kArray:
        return run(address_, type_.length());
      case Kind::kOptional:
        return run(address_, world_.read<uint8_t>(address_ + stride_) != 0 ? 1 : 0);
      case Kind::kVector:
        return vector();
      case Kind::kBits:
        return bits();
      case Kind::kDeque:
        return deque();
      case Kind::kTree:
        return tree();
      case Kind::kHashTable:
        return chain(word(2, 56), 0, word(3, 56));
      case Kind::kFlatTable:
      case Kind::kNodeTable:
        return slots();
      case Kind::kList:
        return chain(word(0, 24), address_ + type_.size - 24, word(2, 24));
      case Kind::kForwardList:
        return chain(word(0, 8), 0, UINT64_MAX);
      case Kind::kString:
        return run(word(0, 32), word(1, 32) * type_.character_bytes);
      case Kind::kStringView:
        return run(word(1, 16), word(0, 16) * type_.character_bytes);
      default:
        TICKREC_ASSERT(type_.kind == Kind::kSpan);
        return run(word(0, 16), word(1, 16));
    }
  }

 private:
  // An allocator's state, if it has any, comes before the `own_bytes` that every such container
  // has.
  uint64_t word(uint64_t index, uint64_t own_bytes) const {
    return world_.read(address_ + type_.size - own_bytes + 8 * index);
  }

  Elements run(uint64_t first, uint64_t count) const {
    require(count <= limits::kWorldBytes / stride_, address_);
    if (count > 0) world_.bytes(first, count * stride_);
    return {.count = count, .stride = stride_, .first = first, .capacity = count};
  }

  Elements vector() const {
    const uint64_t begin = word(0, 24);
    Elements elements = run(begin, (word(2, 24) - begin) / stride_);
    elements.count = (word(1, 24) - begin) / stride_;
    require(elements.count <= elements.capacity, address_);
    return elements;
  }

  // Its two iterators are each a word and a bit in it.
  Elements bits() const {
    Elements elements = run(word(0, 40), word(2, 40) - word(0, 40));
    const auto last_bits = static_cast<uint32_t>(word(3, 40));
    require(last_bits < 64, address_);
    if (last_bits > 0) world_.bytes(word(2, 40), 8);
    elements.count = 8 * elements.count + last_bits;
    return elements;
  }

  void add(Elements& elements, uint64_t element) const {
    require(++elements.count <= world_.world().size() / stride_, address_);
    world_.bytes(element, stride_);
    elements.scattered.push_back(element);
  }

  Elements slots() const {
    const uint64_t controls = world_.read(address_);
    const uint64_t slots = world_.read(address_ + kSlotsOffset);
    const uint64_t count = world_.read(address_ + kSlotCountOffset);
    if (count == 0) return {};
    const bool is_flat = type_.kind == Kind::kFlatTable;
    Elements elements{.directories = {{controls, count}}};
    if (!is_flat) elements.directories.emplace_back(slots, 8 * count);
    const BytesView states = world_.bytes(controls, count);
    for (uint64_t i = 0; i < count; ++i) {
      if (static_cast<int8_t>(states[i]) >= 0)
        add(elements, is_flat ? slots + i * stride_ : world_.read(slots + 8 * i));
    }
    return elements;
  }

  Elements deque() const {
    const uint64_t block_bytes = deque_block_length(stride_) * stride_;
    Elements elements;
    uint64_t block_end = word(4, 80);
    uint64_t slot = word(5, 80);
    for (uint64_t next = word(2, 80), end = word(6, 80); next != end;) {
      add(elements, next);
      next += stride_;
      if (next != block_end) continue;
      next = world_.read(slot += 8);
      block_end = next + block_bytes;
    }
    return elements;
  }

  // The tree's header, which is shaped like a node, and its size end the container. A node is:
  // colour, parent, left, right.
  Elements tree() const {
    const uint64_t header = address_ + type_.size - 40;
    const uint64_t count = world_.read(header + 32);
    Elements elements;
    std::vector<uint64_t> ancestors;
    for (uint64_t node = world_.read(header + 8); node != 0 || !ancestors.empty();) {
      for (; node != 0; node = world_.read(node + 16)) {
        require(ancestors.size() < 128, address_);
        ancestors.push_back(node);
      }
      require(elements.count < count, address_);
      add(elements, ancestors.back() + node_header_bytes(type_));
      node = world_.read(ancestors.back() + 24);
      ancestors.pop_back();
    }
    return elements;
  }

  // Nodes that each start with a pointer to the next. One chain runs through a whole hash table.
  Elements chain(uint64_t first, uint64_t end, uint64_t most) const {
    Elements elements;
    for (uint64_t node = first; node != end && node != 0; node = world_.read(node)) {
      require(elements.count < most, address_);
      add(elements, node + node_header_bytes(type_));
    }
    return elements;
  }

  const WorldView& world_;
  const Type& type_;
  uint64_t address_;
  uint64_t stride_;
};

}  // namespace

Elements elements_of(const WorldView& world, const Type& type, uint64_t address) {
  return ContainerReader(world, type, address).read();
}

std::array<std::pair<uint64_t, uint64_t>, 2> spare_slots_of(const WorldView& world,
                                                            const Type& deque, uint64_t address) {
  const uint64_t stride = deque.element->size;
  const auto between = [&](uint64_t first_word, uint64_t last_word) {
    const uint64_t words = address + deque.size - kDequeBytes;
    const uint64_t first = world.read(words + 8 * first_word);
    const uint64_t count = (world.read(words + 8 * last_word) - first) / stride;
    return std::pair(first, count <= deque_block_length(stride) ? count : 0);
  };
  return {between(3, 2), between(6, 8)};
}

uint64_t node_header_bytes(const Type& container) {
  if (container.has_slots()) return 0;
  if (container.place_in_node != 0) return container.place_in_node;
  const uint64_t links = container.kind == Kind::kTree   ? 32
                         : container.kind == Kind::kList ? 16
                                                         : 8;
  return ingame::round_up(links, container.element->alignment);
}

uint64_t owner_count_address(const WorldView& world, uint64_t weak_pointer) {
  const uint64_t counts = world.read(weak_pointer + 8);
  return world.has(counts, 16) ? counts + 8 : 0;
}

uint64_t pointer_at(const WorldView& world, const Type& type, uint64_t address) {
  if (type.kind == Kind::kWeak) {
    const uint64_t owners = owner_count_address(world, address);
    if (owners == 0 || world.read<uint32_t>(owners) == 0) return 0;
  }
  return world.read(address);
}

const Field* alternative_of(const WorldView& world, const Type& variant, uint64_t address) {
  const auto index = world.read<uint8_t>(address + variant.element->fields.front().offset);
  return index < variant.fields.size() ? &variant.fields[index] : nullptr;
}

}  // namespace tickrec::types
