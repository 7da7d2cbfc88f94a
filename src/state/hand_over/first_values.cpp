#include "state/hand_over/first_values.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "game/runtime/exchange.hpp"
#include "state/hand_over/holders.hpp"
#include "state/types/elements.hpp"

namespace tickrec::types {
namespace {

// A copy's pointers into itself, such as a short string's, are as if it lay here. No game can use
// this address, and no likely number looks like it.
constexpr uint64_t kOwnAddress = 0xf1e1'd5a7'0000'0000;
constexpr uint64_t kWordBytes = 8;
constexpr uint64_t kBlockAlignment = 16;
// A block takes up to this many times what its copy does.
constexpr uint64_t kHeapPerCopiedByte = 4;

// The bits of a number's `index`th byte that are its own.
uint8_t mask_of(const Type& type, uint64_t index) {
  if (type.bit_count == 0) return 0xff;
  const auto bits = ((__uint128_t{1} << type.bit_count) - 1) << type.first_bit;
  return static_cast<uint8_t>(bits >> 8 * index);
}

// Each block follows the value as a word with its size, and then its bytes.
class Copier {
 public:
  Copier(TypedWorld& world, uint64_t address, uint64_t size)
      : world_(world), heap_begin_(world.header().heap_begin), first_(address), size_(size) {}

  std::optional<Bytes> run(const Type& type) && {
    copy_.resize(size_);
    if (!gather(type, first_) || !copy(type, first_)) return std::nullopt;
    for (const auto& [payload, block] : blocks_) {
      std::memcpy(&copy_[block.offset - kWordBytes], &block.size, kWordBytes);
      if (!copy_words(payload, block.size, block.offset)) return std::nullopt;
    }
    return std::move(copy_);
  }

 private:
  struct Owned {
    uint64_t size, offset;
  };

  void own(uint64_t address) {
    if (address - first_ < size_) return;
    const std::optional<Block> block = world_.blocks().target_of(address);
    if (!block || first_ - block->payload < block->size) return;
    const uint64_t offset = ingame::round_up(copy_.size(), kWordBytes) + kWordBytes;
    if (blocks_.try_emplace(block->payload, Owned{block->size, offset}).second)
      copy_.resize(offset + block->size);
  }

  bool gather_object(const Type& pointer, uint64_t address) {
    const uint64_t target = pointer_at(world_, pointer, address);
    if (target == 0 || pointer.element == nullptr || !objects_.insert(target).second) return true;
    if (pointer.kind == Kind::kShared) {
      // Its owners are counted after a vtable's address, and then its weak ones, plus one.
      constexpr uint64_t kOnlyOwner = 0x1'0000'0001;
      const uint64_t counts = world_.read(address + kWordBytes);
      if (counts == 0 || world_.read(counts + kWordBytes) != kOnlyOwner) return false;
      own(counts);
    }
    own(target);
    const Run declared{pointer.element, target};
    const Run object =
        pointer.element->is_polymorphic ? world_.object_at(target).value_or(declared) : declared;
    return object.type->alignment <= kBlockAlignment && gather(*object.type, object.address);
  }

  // Finds the blocks that it owns. False if they could not be made again.
  bool gather(const Type& type, uint64_t address) {
    if (type.kind == Kind::kStruct) {
      return std::ranges::all_of(type.fields, [&](const Field& field) {
        return gather(*field.type, address + field.offset);
      });
    }
    if (type.kind == Kind::kOwner || type.kind == Kind::kShared)
      return gather_object(type, address);
    const bool has_own_elements =
        type.kind == Kind::kArray || type.kind == Kind::kOptional || type.kind == Kind::kString ||
        type.kind == Kind::kBits ||
        (type.is_container() && type.kind != Kind::kSpan && !type.has_slots());
    if (!has_own_elements) return true;
    const Elements elements = elements_of(world_, type, address);
    const size_t known = blocks_.size();
    if (type.kind != Kind::kArray && type.kind != Kind::kOptional) {
      // Its own words lead to its buffer, its buckets, or its map and its outermost blocks.
      for (uint64_t at = 0; at + kWordBytes <= type.size; at += kWordBytes) {
        if (const uint64_t word = world_.read(address + at); world_.blocks().at(word)) own(word);
      }
      for (const uint64_t element : elements.scattered) own(element);
    }
    if (type.kind == Kind::kString || type.kind == Kind::kBits || type.element->is_number())
      return true;
    if (blocks_.size() > known && type.element->alignment > kBlockAlignment) return false;
    for (uint64_t i = 0; i < elements.count; ++i) {
      if (!gather(*type.element, elements.address(i))) return false;
    }
    return true;
  }

  bool copy(const Type& type, uint64_t address) {
    const uint64_t offset = address - first_;
    if (type.is_number()) {
      for (uint64_t i = 0; i < type.size; ++i) {
        char& byte = copy_[offset + i];
        byte = static_cast<char>(byte | (world_.read<uint8_t>(address + i) & mask_of(type, i)));
      }
      return true;
    }
    switch (type.kind) {
      case Kind::kStruct:
        return !type.is_partial && std::ranges::all_of(type.fields, [&](const Field& field) {
          return copy(*field.type, address + field.offset);
        });
      case Kind::kOptional:
        copy_[offset + type.element->size] = world_.read<char>(address + type.element->size);
        [[fallthrough]];
      case Kind::kArray:
        return copy_elements(type, address);
      case Kind::kString:
        return copy_words(address,
                          type.size - kShortTextBytes +
                              std::min(elements_of(world_, type, address).count, kShortTextBytes),
                          offset);
      default:
        return copy_words(address, type.size, offset);
    }
  }

  bool copy_elements(const Type& type, uint64_t address) {
    const Elements elements = elements_of(world_, type, address);
    for (uint64_t i = 0; i < elements.count; ++i) {
      if (!copy(*type.element, elements.address(i))) return false;
    }
    return true;
  }

  std::optional<uint64_t> offset_of(uint64_t address) const {
    if (address - first_ < size_) return address - first_;
    const auto next = blocks_.upper_bound(address);
    if (next == blocks_.begin()) return std::nullopt;
    const auto& [payload, block] = *std::prev(next);
    if (address - payload > block.size) return std::nullopt;
    return block.offset + (address - payload);
  }

  bool copy_words(uint64_t address, uint64_t size, uint64_t offset) {
    world_.bytes(address, size).copy(&copy_[offset], size);
    for (uint64_t at = 0; at + kWordBytes <= size; at += kWordBytes) {
      uint64_t word = world_.read(address + at);
      if (const std::optional<uint64_t> target = offset_of(word)) {
        word = kOwnAddress + *target;
        std::memcpy(&copy_[offset + at], &word, sizeof word);
      } else if (word >= heap_begin_ && world_.has(word)) {
        return false;
      }
    }
    return true;
  }

  TypedWorld& world_;
  const uint64_t heap_begin_;
  const uint64_t first_, size_;
  std::map<uint64_t, Owned> blocks_;  // By payload.
  std::set<uint64_t> objects_;
  Bytes copy_;
};

uint64_t heap_bytes_of(const FirstValue* value, const Type& type) {
  if (value == nullptr || value->bytes.size() <= type.size) return 0;
  return kHeapPerCopiedByte * (value->bytes.size() - type.size);
}

uint64_t heap_bytes_in(const FirstValues& values, const Match& match, const std::string& holder) {
  const Type& type = match.patched();
  const std::string key = key_of_array(holder, type);
  if (match.same_bytes || !match.is_compatible) return 0;
  uint64_t bytes = 0;
  if (type.kind == Kind::kOptional) return heap_bytes_in(values, *match.element, key);
  if (type.kind == Kind::kArray) {
    for (uint64_t i = 0; type.length() > match.original().length() && i < type.length(); ++i)
      bytes += heap_bytes_of(first_value_of_element(values, key, i), *type.element);
    return bytes + match.original().length() * heap_bytes_in(values, *match.element, key + "[]");
  }
  for (const Field& field : type.fields) {
    const auto found = values.find(key_of_field(type, field));
    if (found != values.end()) bytes += heap_bytes_of(&found->second, *field.type);
  }
  for (const Match::Member& member : match.members)
    bytes += heap_bytes_in(values, *member.match, key_of_field(type, *member.fields[kPatched]));
  return bytes;
}

}  // namespace

std::string key_of_field(const Type& holder, const Field& field) {
  if (!holder.name.empty()) return holder.name + "::" + field.name;
  std::string names;
  for (const Field& each : holder.fields) names += (names.empty() ? "" : ", ") + each.name;
  return fmt::format("[{}]::{}", names, field.name);
}

std::string key_of_array(const std::string& field, const Type& array) {
  if (!field.empty() || array.kind != Kind::kArray) return field;
  return fmt::format("{} of {} bytes [{}]", array.element->name, array.element->size,
                     array.length());
}

std::string key_of_element(const std::string& array, uint64_t index) {
  return fmt::format("{}#{:020}", array, index);
}

const FirstValue* first_value_of_element(const FirstValues& values, const std::string& array,
                                         uint64_t index) {
  const auto next = values.upper_bound(key_of_element(array, index));
  if (next == values.begin()) return nullptr;
  const auto& [key, value] = *std::prev(next);
  return key.starts_with(array + "#") && !value.bytes.empty() ? &value : nullptr;
}

std::string key_of_block(const Region& region, Side later) {
  std::string suffix;
  const Region* next = &region;
  for (; next->from != nullptr; next = next->from) {
    suffix += '*';
    if (const auto [holder, member] = member_that_leads_to(*next); holder != nullptr)
      return key_of_field(*holder->types[later], *member->fields[later]) + suffix;
  }
  return (next->global != nullptr ? path_name(*next->global) : "") + suffix;
}

uint64_t length_of_block(const FirstValues& values, const Region& region) {
  if (values.empty() || !may_be_an_array(region)) return 0;
  const auto found = values.find(key_of_block(region, kPatched));
  return found != values.end() ? std::strtoull(found->second.bytes.c_str(), nullptr, 10) : 0;
}

std::optional<Bytes> portable_copy(TypedWorld& world, const Type& type, uint64_t address) {
  return Copier(world, address, type.size).run(type);
}

void place_copy(BytesView copy, const Type& type, uint64_t address, game::Game& game) {
  struct Part {
    uint64_t address, size;
  };
  auto* const value = reinterpret_cast<char*>(address);
  for (uint64_t i = 0; i < type.size; ++i)
    value[i] = static_cast<char>((value[i] & ~mask_of(type, i)) | copy[i]);
  if (type.is_number()) return;
  std::map<uint64_t, Part> parts{{0, {address, type.size}}};  // By their offsets in the copy.
  for (uint64_t at = ingame::round_up(type.size, kWordBytes); at < copy.size();) {
    uint64_t size = 0;
    at += copy.copy(reinterpret_cast<char*>(&size), sizeof size, at);
    const uint64_t block = game.allocate(size, kBlockAlignment);
    parts[at] = {block, size};
    at += copy.copy(reinterpret_cast<char*>(block), size, at);
  }
  for (const auto& [offset, part] : parts) {
    for (uint64_t at = 0; at + kWordBytes <= part.size; at += kWordBytes) {
      auto* const place = reinterpret_cast<char*>(part.address + at);
      uint64_t word = 0;
      std::memcpy(&word, place, sizeof word);
      if (word - kOwnAddress > copy.size()) continue;
      const auto& [start, target] = *std::prev(parts.upper_bound(word - kOwnAddress));
      word = target.address + (word - kOwnAddress - start);
      std::memcpy(place, &word, sizeof word);
    }
  }
}

uint64_t heap_bytes_for(const FirstValues& values, const Match& match) {
  return values.empty() ? 0 : heap_bytes_in(values, match, "");
}

}  // namespace tickrec::types
