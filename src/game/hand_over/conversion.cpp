#include "game/hand_over/conversion.hpp"

#include <algorithm>

#include "game/hand_over/refusal.hpp"
#include "game/types/number.hpp"

namespace tickrec::types {
namespace {

char* at(uint64_t address) { return reinterpret_cast<char*>(address); }

bool is_zero(const char* bytes, uint64_t size) {
  return BytesView(bytes, size).find_first_not_of('\0') == BytesView::npos;
}

// Whether zeros are a value of it: an empty one, for a container.
bool can_be_zeros(const Type& type) {
  if (type.kind == Kind::kArray) return can_be_zeros(*type.element);
  return !type.is_polymorphic && type.kind != Kind::kString && type.kind != Kind::kDeque &&
         type.kind != Kind::kList && !type.is_table() &&
         std::ranges::all_of(type.fields,
                             [](const Field& field) { return can_be_zeros(*field.type); });
}

std::string name_of(const Match& match, const Field& field) {
  return match.original().name + "::" + field.name;
}

class Converter {
 public:
  explicit Converter(game::Game& game) : game_(game) {}

  void convert_each(const Match& match, const char* from, uint64_t to, uint64_t count,
                    Defaults defaults) {
    const bool constructs =
        match.has_new_fields && match.patched().construct != 0 && defaults != Defaults::kInPlace;
    if (constructs) game_.construct(match.patched().construct, to, count);
    for (uint64_t i = 0; i < count; ++i)
      convert(match, from + i * match.size(kOriginal), to + i * match.size(kPatched),
              constructs ? Defaults::kInPlace : defaults);
  }

 private:
  void convert(const Match& match, const char* from, uint64_t to, Defaults defaults) {
    const Type& original = match.original();
    const Type& patched = match.patched();
    const Kind kind = original.kind == patched.kind ? original.kind : Kind::kOpaque;
    if (match.same_bytes && original.bit_count == 0) {
      std::copy_n(from, original.size, at(to));
    } else if (original.is_number() && patched.is_number()) {
      convert_one_number(match, from, to);
    } else if (kind == Kind::kStruct) {
      convert_struct(match, from, to, defaults);
    } else if (kind == Kind::kText) {
      copy_text(match, from, to);
    } else if (kind == Kind::kArray) {
      convert_array(match, from, to, defaults);
    } else if (kind == Kind::kOptional) {
      std::fill_n(at(to), patched.size, '\0');
      at(to)[patched.element->size] = from[original.element->size];
      convert_each(*match.element, from, to, from[original.element->size] != 0 ? 1 : 0,
                   Defaults::kNone);
    } else if (kind == Kind::kVariant) {
      convert_variant(match, from, to);
    } else if (kind == Kind::kUnion && is_zero(from, original.size)) {
      std::fill_n(at(to), patched.size, '\0');
    } else {
      refuse_change(match);
    }
  }

  [[noreturn]] static void refuse_change(const Match& match) {
    if (match.original().kind == Kind::kUnion && match.patched().kind == Kind::kUnion)
      refuse_hand_over(
          "the patch changes a member of a union in it, and nothing says which is in use");
    refuse_hand_over(fmt::format("the patch changes a part of it from {} to {}",
                                 describe(match.original()), describe(match.patched())));
  }

  static void convert_one_number(const Match& match, const char* from, uint64_t to) {
    const BytesView bytes(from, match.size(kOriginal));
    if ((match.original().kind == Kind::kFloat) != (match.patched().kind == Kind::kFloat))
      refuse_change(match);
    if (match.original().kind == Kind::kUint && match.size(kOriginal) != match.size(kPatched) &&
        bytes.find_first_not_of('\xff') == BytesView::npos)
      refuse_hand_over("the patch changes the width of an unsigned number in it, which may be -1");
    if (!convert_number(match.original(), bytes, match.patched(), at(to)))
      refuse_hand_over(
          fmt::format("it has a value that the patch's {} cannot hold", describe(match.patched())));
  }

  static void copy_text(const Match& match, const char* from, uint64_t to) {
    const uint64_t common = std::min(match.size(kOriginal), match.size(kPatched));
    if (!is_zero(from + common, match.size(kOriginal) - common))
      refuse_hand_over("it has a text that the patch has no room for");
    std::fill_n(at(to), match.size(kPatched), '\0');
    std::copy_n(from, common, at(to));
  }

  void convert_struct(const Match& match, const char* from, uint64_t to, Defaults defaults) {
    if (match.original().is_partial &&
        (match.size(kOriginal) != match.size(kPatched) || !match.must_move))
      refuse_hand_over(fmt::format("the patch changes {}, of which not every member is known",
                                   match.original().name));
    if (match.original().is_partial) std::copy_n(from, match.size(kOriginal), at(to));
    for (const Field& field : match.patched().fields) {
      const auto is_it = [&](const Match::Member& member) {
        return member.fields[kPatched] == &field;
      };
      if (defaults == Defaults::kInPlace || std::ranges::any_of(match.members, is_it)) continue;
      if (defaults == Defaults::kZeros && field.type->construct != 0) {
        game_.construct(field.type->construct, to + field.offset, 1);
      } else if (defaults == Defaults::kNone || !can_be_zeros(*field.type)) {
        refuse_hand_over(fmt::format("{} is new, and nothing says what value it would have by now",
                                     name_of(match, field)));
      }
    }
    for (const auto& [fields, member, is_renamed] : match.members)
      convert_each(*member, from + fields[kOriginal]->offset, to + fields[kPatched]->offset, 1,
                   defaults);
  }

  // An element that is in use got its new fields from the code that filled it in, not from the
  // array's constructor.
  void convert_array(const Match& match, const char* from, uint64_t to, Defaults defaults) {
    const Match& element = *match.element;
    const Defaults each = defaults == Defaults::kInPlace && element.patched().construct != 0
                              ? defaults
                              : Defaults::kNone;
    if (match.patched().length() > match.original().length() && defaults != Defaults::kInPlace &&
        !can_be_zeros(element.patched()))
      refuse_hand_over(
          "the patch lengthens an array in it, and nothing constructs the new elements");
    for (uint64_t i = 0; i < match.original().length(); ++i) {
      const char* const source = from + i * element.size(kOriginal);
      const std::optional<uint64_t> index = match.new_index(i);
      const bool is_unused = is_zero(source, element.size(kOriginal));
      if (!index && !is_unused)
        refuse_hand_over("the patch shortens an array in it, whose last elements are in use");
      if (index)
        convert_each(element, source, to + *index * element.size(kPatched), 1,
                     is_unused && each == Defaults::kNone ? Defaults::kZeros : each);
    }
  }

  void convert_variant(const Match& match, const char* from, uint64_t to) {
    const auto index_offset =
        for_both([&](Side side) { return match.types[side]->element->fields.front().offset; });
    const auto index = static_cast<uint8_t>(from[index_offset[kOriginal]]);
    for (const auto& [fields, member, is_renamed] : match.members) {
      if (fields[kOriginal] - match.original().fields.data() != index) continue;
      std::fill_n(at(to), match.size(kPatched), '\0');
      at(to)[index_offset[kPatched]] =
          static_cast<char>(fields[kPatched] - match.patched().fields.data());
      return convert_each(*member, from, to, 1, Defaults::kNone);
    }
    refuse_hand_over("it has a variant whose alternative the patch removes");
  }

  game::Game& game_;
};

}  // namespace

void convert_values(const Match& match, const char* from, uint64_t to, uint64_t count,
                    Defaults defaults, game::Game& game) {
  Converter(game).convert_each(match, from, to, count, defaults);
}

}  // namespace tickrec::types
