// A block that is only inferred to be an array may be one header and then other bytes. Those that
// fall in the padding of the supposed elements are compared here.
#include <algorithm>

#include "state/compare/walk.hpp"

namespace tickrec::types {
namespace {

constexpr uint64_t kPiecesInARun = 16;
// No header is larger, and a mask is made for each part.
constexpr uint64_t kLargestHeaderBytes = ingame::kPageBytes;

void mark_values(const Type& type, uint64_t offset, std::vector<bool>& is_value) {
  if (type.kind == Kind::kStruct && !type.is_partial) {
    for (const Field& field : type.fields)
      mark_values(*field.type, offset + field.offset, is_value);
  } else if (type.kind == Kind::kArray && type.element->kind == Kind::kStruct) {
    for (uint64_t i = 0; i < type.length(); ++i)
      mark_values(*type.element, offset + i * type.element->size, is_value);
  } else {
    std::fill_n(is_value.begin() + static_cast<ptrdiff_t>(offset), type.size, true);
  }
}

// Whether each of its bytes is part of a value.
std::vector<bool> mask_of(const Type& type) {
  std::vector<bool> is_value(type.size);
  mark_values(type, 0, is_value);
  return is_value;
}

}  // namespace

void lead_to_padding(Walk& walk, const Match& element, Both<uint64_t> first, uint64_t count) {
  const Type& type = element.original();
  if (type.kind != Kind::kStruct || !element.same_bytes || type.size > kLargestHeaderBytes ||
      !is_trivial(type) || std::ranges::count(mask_of(type), false) == 0)
    return;
  walk.leads_to({.form = Part::Form::kPadding, .match = &element, .at = first, .count = count},
                Walk::Stage::kBytes);
}

void compare_inferred_padding(Walk& walk, const Part& part) {
  const uint64_t stride = part.match->size(kOriginal);
  const uint64_t size = part.count * stride;
  if (size > ingame::kPageBytes) {
    const uint64_t each =
        std::max(ingame::kPageBytes / stride, (part.count + kPiecesInARun - 1) / kPiecesInARun);
    for (uint64_t i = 0; i < part.count; i += each) {
      Part piece = part;
      piece.at = for_both([&](Side side) { return part.at[side] + i * stride; });
      piece.count = std::min(each, part.count - i);
      walk.leads_to(piece, Walk::Stage::kBytes);
    }
    return;
  }
  walk.reads(part.at, {size, size});
  const auto bytes =
      for_both([&](Side side) { return walk.worlds[side].bytes(part.at[side], size); });
  if (bytes[kOriginal] == bytes[kPatched]) return;
  const std::vector<bool> is_value = mask_of(part.match->original());
  for (uint64_t at = 0; at < size; ++at) {
    if (is_value[at % stride] || bytes[kOriginal][at] == bytes[kPatched][at]) continue;
    return walk.is_unsettled(
        fmt::format("that byte is padding if the block is an array of {}, and data if it is one "
                    "of those and then other things",
                    part.match->original().name),
        [&] {
          return for_both(
              [&](Side side) { return fmt::to_string(static_cast<uint8_t>(bytes[side][at])); });
        });
  }
}

}  // namespace tickrec::types
