#include "state/hand_over/first_values.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "state/types/elements.hpp"

namespace tickrec::types {
namespace {

// A copy's pointers into itself, such as a short string's, are as if it lay here. No game can use
// this address, and no likely number looks like it.
constexpr uint64_t kOwnAddress = 0xf1e1'd5a7'0000'0000;
constexpr uint64_t kWordBytes = 8;

// The bits of a number's `index`th byte that are its own.
uint8_t mask_of(const Type& type, uint64_t index) {
  if (type.bit_count == 0) return 0xff;
  const auto bits = ((__uint128_t{1} << type.bit_count) - 1) << type.first_bit;
  return static_cast<uint8_t>(bits >> 8 * index);
}

class Copier {
 public:
  Copier(const WorldView& world, uint64_t address, uint64_t size)
      : world_(world), heap_begin_(world.header().heap_begin), first_(address), copy_(size, '\0') {}

  Bytes take() && { return std::move(copy_); }

  bool copy(const Type& type, uint64_t address) {
    if (type.is_number()) {
      for (uint64_t i = 0; i < type.size; ++i) {
        char& byte = copy_[address - first_ + i];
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
        copy_[address - first_ + type.element->size] =
            world_.read<char>(address + type.element->size);
        [[fallthrough]];
      case Kind::kArray:
        return copy_elements(type, address);
      case Kind::kString:
        return copy_words(address,
                          type.size - kShortTextBytes +
                              std::min(elements_of(world_, type, address).count, kShortTextBytes));
      default:
        return copy_words(address, type.size);
    }
  }

 private:
  bool copy_elements(const Type& type, uint64_t address) {
    const Elements elements = elements_of(world_, type, address);
    for (uint64_t i = 0; i < elements.count; ++i) {
      if (!copy(*type.element, elements.address(i))) return false;
    }
    return true;
  }

  bool copy_words(uint64_t address, uint64_t size) {
    world_.bytes(address, size).copy(&copy_[address - first_], size);
    for (uint64_t at = address; at + kWordBytes <= address + size; at += kWordBytes) {
      uint64_t word = world_.read(at);
      if (word - first_ < copy_.size()) {
        word += kOwnAddress - first_;
        std::memcpy(&copy_[at - first_], &word, sizeof word);
      } else if (word >= heap_begin_ && world_.has(word)) {
        return false;
      }
    }
    return true;
  }

  const WorldView& world_;
  const uint64_t heap_begin_;
  const uint64_t first_;
  Bytes copy_;
};

}  // namespace

std::string key_of_field(const Type& holder, const Field& field) {
  if (!holder.name.empty()) return holder.name + "::" + field.name;
  std::string names;
  for (const Field& each : holder.fields) names += (names.empty() ? "" : ", ") + each.name;
  return fmt::format("[{}]::{}", names, field.name);
}

std::optional<Bytes> portable_copy(const WorldView& world, const Type& type, uint64_t address) {
  Copier copier(world, address, type.size);
  if (!copier.copy(type, address)) return std::nullopt;
  return std::move(copier).take();
}

void place_copy(BytesView copy, const Type& type, uint64_t address) {
  auto* const to = reinterpret_cast<char*>(address);
  for (uint64_t i = 0; i < copy.size(); ++i)
    to[i] = static_cast<char>((to[i] & ~mask_of(type, i)) | copy[i]);
  for (uint64_t at = 0; !type.is_number() && at + kWordBytes <= copy.size(); at += kWordBytes) {
    uint64_t word = 0;
    std::memcpy(&word, to + at, sizeof word);
    if (word - kOwnAddress >= copy.size()) continue;
    word += address - kOwnAddress;
    std::memcpy(to + at, &word, sizeof word);
  }
}

}  // namespace tickrec::types
