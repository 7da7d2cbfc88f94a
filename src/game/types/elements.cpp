#include "game/types/elements.hpp"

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
      case TICKREC_TYPE_ARRAY:
        return run(address_, type_.size / stride_);
      case TICKREC_TYPE_OPTIONAL:
        return run(address_, world_.read<uint8_t>(address_ + stride_) != 0 ? 1 : 0);
      case TICKREC_TYPE_OWNER:
        return run(word(0), word(0) != 0 ? 1 : 0);
      case TICKREC_TYPE_VECTOR:
        return vector();
      case TICKREC_TYPE_DEQUE:
        return deque();
      case TICKREC_TYPE_TREE:
        return tree();
      case TICKREC_TYPE_HASH_TABLE:
        return hash_table();
      default:  // A span or a string.
        return run(word(0), word(1));
    }
  }

 private:
  uint64_t word(uint64_t index) const { return world_.read(address_ + 8 * index); }

  Elements run(uint64_t first, uint64_t count) const {
    require(count <= limits::kWorldBytes / stride_, address_);
    if (count > 0) world_.bytes(first, count * stride_);
    return {.count = count, .stride = stride_, .first = first, .capacity = count};
  }

  Elements vector() const {
    const uint64_t begin = word(0);
    Elements elements = run(begin, (word(2) - begin) / stride_);
    elements.count = (word(1) - begin) / stride_;
    require(elements.count <= elements.capacity, address_);
    return elements;
  }

  void add(Elements& elements, uint64_t element) const {
    require(++elements.count <= world_.world().size() / stride_, address_);
    world_.bytes(element, stride_);
    elements.scattered.push_back(element);
  }

  // Two iterators follow the map of blocks. Each is: position, block begin, block end, map slot.
  Elements deque() const {
    const uint64_t block_bytes = std::max<uint64_t>(512 / stride_, 1) * stride_;
    Elements elements;
    uint64_t block_end = word(4);
    uint64_t slot = word(5);
    for (uint64_t next = word(2), end = word(6); next != end;) {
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

  // One list runs through all the nodes. Its head and the size lie 40 bytes from the end.
  Elements hash_table() const {
    const uint64_t head = address_ + type_.size - 40;
    const uint64_t count = world_.read(head + 8);
    Elements elements;
    for (uint64_t node = world_.read(head); node != 0; node = world_.read(node)) {
      require(elements.count < count, address_);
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

uint64_t node_header_bytes(const Type& container) {
  return ingame::round_up(container.kind == TICKREC_TYPE_TREE ? 32 : 8,
                          container.element->alignment);
}

}  // namespace tickrec::types
