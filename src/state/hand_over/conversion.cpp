#include "state/hand_over/conversion.hpp"

#include <algorithm>
#include <utility>

#include "state/hand_over/refusal.hpp"
#include "state/types/elements.hpp"
#include "state/types/number.hpp"
#include "state/types/pools.hpp"

namespace tickrec::types {
namespace {

char* at(uint64_t address) { return reinterpret_cast<char*>(address); }

// Whether zeros are a value of it: an empty one, for a container.
bool can_be_zeros(const Type& type) {
  if (type.kind == Kind::kArray) return can_be_zeros(*type.element);
  return !type.is_polymorphic && type.kind != Kind::kString && type.kind != Kind::kDeque &&
         type.kind != Kind::kList && !type.is_table() &&
         std::ranges::all_of(type.fields,
                             [](const Field& field) { return can_be_zeros(*field.type); });
}

// In a value that is all zeros. Its strings become empty ones. False if it needs more than that.
bool make_empty(const Type& type, uint64_t address) {
  if (can_be_zeros(type)) return true;
  bool is_whole = !type.is_polymorphic;
  if (type.kind == Kind::kString) {
    const uint64_t text = address + type.size - kShortTextBytes;
    std::memcpy(at(text - 2 * sizeof text), &text, sizeof text);
  } else if (type.kind == Kind::kStruct) {
    for (const Field& field : type.fields)
      is_whole &= make_empty(*field.type, address + field.offset);
  } else if (type.kind == Kind::kArray) {
    for (uint64_t i = 0; i < type.length(); ++i)
      is_whole &= make_empty(*type.element, address + i * type.element->size);
  } else {
    return false;
  }
  return is_whole;
}

// Beside the alternative that has taken the place of one that is `gone`.
bool has_other_successor(const Match& variant, const Type& gone) {
  return std::ranges::any_of(variant.patched().fields, [&](const Field& field) {
    return variant.is_new(field, kPatched) && field.type->size == gone.size;
  });
}

// An element that is in use got its new fields from the code that filled it in, not from the
// array's constructor.
Defaults for_elements(const Match& array, Defaults defaults) {
  if (defaults == Defaults::kBlank) return defaults;
  const bool is_described = array.element->patched().construct != 0;
  return defaults == Defaults::kInPlace && is_described ? defaults : Defaults::kNone;
}

class Converter {
 public:
  explicit Converter(const Destination& destination, bool is_dead = false)
      : game_(destination.game),
        patched_(destination.world),
        first_values_(destination.first_values),
        is_dead_(is_dead) {}

  void convert_slot(const Match& match, const char* from, uint64_t to, Defaults defaults) {
    const bool is_unused = defaults == Defaults::kNone && is_blank(match.original(), from);
    convert_each(match, from, to, 1, is_unused ? Defaults::kBlank : defaults);
    if (match.original().kind == Kind::kStruct && match.keeps_first_word())
      std::copy_n(from, std::min(match.size(kOriginal), sizeof(uint64_t)), at(to));
  }

  void convert_each(const Match& match, const char* from, uint64_t to, uint64_t count,
                    Defaults defaults) {
    const bool constructs =
        match.has_new_fields && may_construct(match.patched()) && defaults != Defaults::kInPlace;
    if (constructs) game_.construct(match.patched().construct, to, count);
    for (uint64_t i = 0; i < count; ++i) {
      try {
        convert(match, from + i * match.size(kOriginal), to + i * match.size(kPatched),
                constructs ? Defaults::kInPlace : defaults);
      } catch (const Error& error) {
        if (!is_dead_ || error.cause() != Cause::kRefused) throw;
      }
    }
  }

 private:
  Destination destination() const { return {game_, patched_, first_values_}; }

  // Nothing would free what a dead value's constructor allocates.
  bool may_construct(const Type& type) const {
    return type.construct != 0 && (!is_dead_ || is_trivial(type));
  }

  bool may_place(const FirstValue& value, const Type& type) const {
    return !is_dead_ || value.bytes.size() == type.size;
  }

  void convert(const Match& match, const char* from, uint64_t to, Defaults defaults) {
    const Type& original = match.original();
    const Type& patched = match.patched();
    const Kind kind =
        match.is_compatible && original.kind == patched.kind ? original.kind : Kind::kOpaque;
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
      convert_optional(match, from, to);
    } else if (kind == Kind::kVariant) {
      convert_variant(match, from, to);
    } else if (kind == Kind::kUnion && is_zeroes({from, original.size})) {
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
    if (match.original().kind == Kind::kUint && !match.original().flag_values &&
        match.size(kOriginal) != match.size(kPatched) &&
        bytes.find_first_not_of('\xff') == BytesView::npos)
      refuse_hand_over("the patch changes the width of an unsigned number in it, which may be -1");
    if (!convert_number(match.original(), bytes, match.patched(), at(to)))
      refuse_hand_over(
          fmt::format("it has a value that the patch's {} cannot hold", describe(match.patched())));
  }

  static void copy_text(const Match& match, const char* from, uint64_t to) {
    const uint64_t common = std::min(match.size(kOriginal), match.size(kPatched));
    if (!is_zeroes({from + common, match.size(kOriginal) - common}))
      refuse_hand_over("it has a text that the patch has no room for");
    std::fill_n(at(to), match.size(kPatched), '\0');
    std::copy_n(from, common, at(to));
  }

  void convert_struct(const Match& match, const char* from, uint64_t to, Defaults defaults) {
    if (match.original().is_partial &&
        (match.size(kOriginal) != match.size(kPatched) || !match.must_move))
      refuse_hand_over(fmt::format("the patch changes {}, of which not every member is known",
                                   match.original().name));
    if (match.is_paired_in_doubt && !is_zeroes({from, match.size(kOriginal)}))
      refuse_hand_over("the patch changes a tuple in it, and nothing says which element is which");
    if (match.original().is_partial) std::copy_n(from, match.size(kOriginal), at(to));
    for (const Field& field : match.patched().fields) {
      if (defaults != Defaults::kInPlace && match.is_new(field, kPatched))
        fill(key_of_field(match.patched(), field), *field.type, to + field.offset, defaults);
    }
    for (const auto& [fields, member, is_renamed] : match.members) {
      const Kind kind = member->patched().kind;
      if (!member->same_bytes && (kind == Kind::kArray || kind == Kind::kOptional))
        array_ = key_of_field(match.patched(), *fields[kPatched]);
      try {
        convert_each(*member, from + fields[kOriginal]->offset, to + fields[kPatched]->offset, 1,
                     defaults);
      } catch (const Error& error) {
        if (error.cause() != Cause::kRefused) throw;
        refuse_hand_over(fmt::format("{}, in {}", error.what(),
                                     key_of_field(match.patched(), *fields[kPatched])));
      }
      array_.clear();
    }
    for (const auto& [fields, member, is_renamed] : match.moved_members) {
      if (member->is_plain && member->same_bytes)
        convert(*member, from + fields[kOriginal]->offset, to + fields[kPatched]->offset, defaults);
    }
  }

  void convert_optional(const Match& match, const char* from, uint64_t to) {
    const Match& value = *match.element;
    const char has_value = from[value.size(kOriginal)];
    std::fill_n(at(to), match.size(kPatched), '\0');
    at(to)[value.size(kPatched)] = has_value;
    if (has_value == 0) return convert_remains(value, from, to, 1, destination());
    convert_each(value, from, to, 1, Defaults::kNone);
  }

  void fill(const std::string& key, const Type& type, uint64_t to, Defaults defaults) {
    const auto found = first_values_.find(key);
    const FirstValue* first = found != first_values_.end() ? &found->second : nullptr;
    const bool stays_blank =
        defaults == Defaults::kBlank && (first == nullptr || first->has_unused_zeros);
    if (first != nullptr && !stays_blank && may_place(*first, type)) {
      place_copy(first->bytes, type, to, game_);
    } else if (may_construct(type)) {
      game_.construct(type.construct, to, 1);
    } else if (!make_empty(type, to) && !is_dead_) {
      refuse_hand_over(
          fmt::format("{} is new, and a new room does not show how to construct it", key));
    }
  }

  void convert_pool(const Match& match, const char* from, uint64_t to) {
    const Match& value = *match.element;
    if (!value.keeps_first_word()) {
      refuse_hand_over(fmt::format("the patch changes how {} starts, where a pool may keep a link",
                                   value.original().name));
    }
    const uint64_t common = std::min(value.size(kOriginal), value.size(kPatched));
    for (uint64_t i = 0; i < match.original().length(); ++i) {
      const char* const source = from + i * value.size(kOriginal);
      const uint64_t target = to + i * value.size(kPatched);
      std::fill_n(at(target), value.size(kPatched), '\0');
      if (is_zeroes({source, value.size(kOriginal)})) continue;
      if (is_free(match, source, to, target)) {
        // The pool may keep words of its own in it, which stay unless an old field moves there.
        std::copy_n(source, common, at(target));
        Converter(destination(), true).convert_slot(value, source, target, Defaults::kInPlace);
      } else {
        convert_slot(value, source, target, Defaults::kNone);
      }
    }
  }

  // The slot's pointers have been corrected, so it is judged as one of the patched pool's.
  bool is_free(const Match& pool, const char* source, uint64_t first, uint64_t target) const {
    uint64_t word = 0;
    std::memcpy(&word, source, std::min(pool.element->size(kOriginal), sizeof word));
    return state_of_slot(patched_, pool.patched(), first, target, word) == Slot::kFree;
  }

  void convert_array(const Match& match, const char* from, uint64_t to, Defaults defaults) {
    const std::string key = key_of_array(std::exchange(array_, {}), match.patched());
    if (match.original().is_pool) return convert_pool(match, from, to);
    const Match& element = *match.element;
    const Defaults each = for_elements(match, defaults);
    if (match.patched().length() > match.original().length() && defaults != Defaults::kInPlace)
      fill_new_elements(match, key, to, defaults);
    const bool is_nested = element.patched().kind == Kind::kArray;
    for (uint64_t i = 0; i < match.original().length(); ++i) {
      const char* const source = from + i * element.size(kOriginal);
      const std::optional<uint64_t> index = match.new_index(i);
      if (!index && !is_zeroes({source, element.size(kOriginal)}))
        refuse_hand_over("the patch shortens an array in it, whose last elements are in use");
      if (is_nested) array_ = key + "[]";
      if (index) convert_slot(element, source, to + *index * element.size(kPatched), each);
    }
    array_.clear();
  }

  void fill_new_elements(const Match& match, const std::string& key, uint64_t to,
                         Defaults defaults) {
    const Type& element = match.element->patched();
    std::vector<bool> is_old(match.patched().length());
    for (uint64_t i = 0; i < match.original().length(); ++i) {
      if (const std::optional<uint64_t> index = match.new_index(i)) is_old[*index] = true;
    }
    const bool may_be_zeros = can_be_zeros(element);
    for (uint64_t i = 0; i < is_old.size(); ++i) {
      if (is_old[i] || (defaults == Defaults::kBlank && may_be_zeros)) continue;
      const FirstValue* const first = first_value_of_element(first_values_, key, i);
      if (first != nullptr && may_place(*first, element)) {
        place_copy(first->bytes, element, to + i * element.size, game_);
      } else if (!may_be_zeros) {
        refuse_hand_over(
            "the patch lengthens an array in it, and nothing constructs the new elements");
      }
    }
  }

  void convert_variant(const Match& match, const char* from, uint64_t to) {
    const auto index_offset =
        for_both([&](Side side) { return match.types[side]->element->fields.front().offset; });
    const auto index = static_cast<uint8_t>(from[index_offset[kOriginal]]);
    for (const auto& [fields, member, is_renamed] : match.members) {
      if (fields[kOriginal] - match.original().fields.data() != index) continue;
      if (is_renamed && has_other_successor(match, *fields[kOriginal]->type))
        refuse_hand_over(fmt::format(
            "the patch has no alternative {}, and more than one new one that could be it",
            fields[kOriginal]->name));
      std::fill_n(at(to), match.size(kPatched), '\0');
      at(to)[index_offset[kPatched]] =
          static_cast<char>(fields[kPatched] - match.patched().fields.data());
      return convert_each(*member, from, to, 1, Defaults::kNone);
    }
    refuse_hand_over("it has a variant whose alternative the patch removes");
  }

  game::Game& game_;
  const WorldView& patched_;
  const FirstValues& first_values_;
  const bool is_dead_;
  std::string array_;  // The key of the array that is converted next.
};

}  // namespace

void convert_values(const Match& match, const char* from, uint64_t to, uint64_t count,
                    Defaults defaults, const Destination& destination) {
  Converter(destination).convert_each(match, from, to, count, defaults);
}

void convert_slots(const Match& match, const char* from, uint64_t to, uint64_t count,
                   const Destination& destination) {
  Converter converter(destination);
  for (uint64_t i = 0; i < count; ++i) {
    converter.convert_slot(match, from + i * match.size(kOriginal), to + i * match.size(kPatched),
                           Defaults::kNone);
  }
}

void convert_remains(const Match& match, const char* from, uint64_t to, uint64_t count,
                     const Destination& destination) {
  Converter converter(destination, true);
  for (uint64_t i = 0; i < count; ++i) {
    const BytesView old(from + i * match.size(kOriginal), match.size(kOriginal));
    if (is_zeroes(old)) continue;
    const Bytes value(old);
    const uint64_t target = to + i * match.size(kPatched);
    std::fill_n(at(target), match.size(kPatched), '\0');
    converter.convert_each(match, value.data(), target, 1, Defaults::kNone);
  }
}

}  // namespace tickrec::types
