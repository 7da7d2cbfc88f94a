#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace tickrec::types {

enum class Kind : uint8_t {
  // These have the numbers of tickrec_type_kind.
  kOpaque,  // Only its size is known.
  kBool,
  kInt,
  kUint,
  kFloat,
  kEnum,
  kText,     // An array of char.
  kPointer,  // To one `element` or several, or to anything if that is null.
  kStruct,
  kArray,
  kOwner,  // A unique_ptr.
  kSpan,
  kString,
  kVector,
  kOptional,
  kDeque,
  kTree,
  kHashTable,

  // Only debug information gives these.
  kList,
  kForwardList,
  kFlatTable,  // Abseil's flat_hash_map or flat_hash_set.
  kNodeTable,  // Its node_hash_map or node_hash_set.
  kStringView,
  kBits,  // A vector<bool>.
  kShared,
  kWeak,
  kFunction,  // A std::function.
  kVariant,   // Its `fields` are its alternatives. The one field of its `element` says which.
  kUnion,
  kMemberPointer,
  // Only pointers lead to these.
  kCode,
  kForeign,  // A struct that was compiled without debug information.
  kLuaState,
};

// Numbers that are compared and handed over as their bytes, and only shown as what they are.
enum class RareNumber : uint8_t {
  kNone,
  kInt128,
  kUint128,
  kFloat16,
  kBfloat16,
  kLongDouble,
  kFloat128,
  kComplex,
};

struct Type;

struct Field {
  std::string name;  // Empty for an anonymous union.
  uint64_t offset = 0;
  const Type* type = nullptr;
  std::string declarer;  // The class that it is a member of, which may be a base.

  // Its name is like "Entity::timer" if the plain one means another member, or none.
  std::string_view plain_name() const {
    const bool is_qualified = !declarer.empty() && name.starts_with(declarer + "::");
    return std::string_view(name).substr(is_qualified ? declarer.size() + 2 : 0);
  }
};

// Where it lies depends on the class of the whole object, so a vtable says that.
struct VirtualBase {
  const Type* type = nullptr;
  uint64_t from = 0;  // The offset of the pointer to that vtable, from which the way is counted.
  uint64_t slot = 0;  // See dwarf::vtable_slot_of().
};

// A type of a game's, from its debug information or its schema.
struct Type {
  Kind kind = Kind::kOpaque;
  uint64_t size = 0;
  uint64_t alignment = 1;
  std::string name;
  const Type* element = nullptr;
  std::vector<Field> fields;                                 // Those of its base classes too.
  std::vector<Field> bases;                                  // Direct or not.
  std::vector<VirtualBase> virtual_bases;                    // Its own, and those of its `bases`.
  std::vector<std::pair<std::string, int64_t>> enumerators;  // As they are declared.

  uint8_t bit_count = 0;  // Of a bit-field, whose `size` is the bytes that it touches.
  uint8_t first_bit = 0;
  // If the compiler keeps an integer as a flag: what it is when that is clear, and when it is set.
  std::optional<std::array<int64_t, 2>> flag_values;
  RareNumber rare_number = RareNumber::kNone;
  uint8_t character_bytes = 1;     // Of a string.
  bool is_character = false;       // A plain char.
  bool is_wide_character = false;  // A wchar_t, a char16_t or a char32_t.
  bool is_polymorphic = false;     // It starts with a pointer to a vtable.
  bool is_partial = false;         // Its padding may be members that its description leaves out.
  bool has_destructor = false;     // Of the game's own.
  bool is_scoped = false;          // An enum class.
  bool is_reference = false;
  bool points_to_const = false;
  bool points_to_array = false;  // A smart pointer that is declared so.
  bool is_pool = false;          // An array that the game declares as raw memory: see Matches.
  bool keeps_hashes = false;     // A hash table whose nodes end in their keys' hashes.
  std::string ordering;          // The comparator of a map or a set, or a hash table's hasher.
  uint64_t own_ordering = 0;     // Its entry of debug information, if it runs the game's code.
  bool has_equal_keys = false;   // It is a multiset or a multimap.
  Field ordering_state;          // That comparator or hasher, if it has members.
  uint64_t place_in_node = 0;    // Of a container's element. Zero if it follows from its alignment.
  uint64_t construct = 0;        // The address of tickrec_type::construct.

  const Field* field(std::string_view field_name) const;
  const std::string* enumerator_name(int64_t value) const;
  const int64_t* enumerator_value(std::string_view enumerator) const;

  bool is_number() const { return kind >= Kind::kBool && kind <= Kind::kEnum; }
  bool is_pointer() const { return kind == Kind::kPointer || is_smart_pointer(); }
  bool is_smart_pointer() const {
    return kind == Kind::kOwner || kind == Kind::kShared || kind == Kind::kWeak;
  }
  bool is_string() const { return kind == Kind::kString || kind == Kind::kStringView; }
  bool has_slots() const { return kind == Kind::kFlatTable || kind == Kind::kNodeTable; }
  bool is_table() const { return kind == Kind::kTree || kind == Kind::kHashTable || has_slots(); }
  // Whether each element has a block to itself, with any links before it.
  bool has_nodes() const {
    return (is_table() && kind != Kind::kFlatTable) || kind == Kind::kList ||
           kind == Kind::kForwardList;
  }
  // Whether it has any number of elements, outside its own bytes.
  bool is_container() const {
    return has_nodes() || is_table() || kind == Kind::kVector || kind == Kind::kDeque ||
           kind == Kind::kSpan;
  }
  // A char, a uint8_t or a std::byte, of which an array may hold values of any type.
  bool is_byte() const {
    return size == 1 && bit_count == 0 && is_number() && kind != Kind::kBool &&
           enumerators.empty() && !flag_values;
  }
  // Whether nothing says what its bytes are.
  bool is_storage() const {
    return kind == Kind::kOpaque || kind == Kind::kText || kind == Kind::kUnion ||
           (kind == Kind::kArray && element->is_byte());
  }
  // Of an array.
  uint64_t length() const { return size / element->size; }
  // Of a map or a set.
  const Type& key() const {
    return element->kind == Kind::kStruct && element->name.empty() && !element->fields.empty()
               ? *element->fields.front().type
               : *element;
  }
};

// Whether a copy of a value's bytes is a copy of the value.
bool is_trivial(const Type& type);
// Such as "std::ratio<1, 1000", of a std::chrono::duration. Empty for any other type.
std::string_view unit_of(const Type& type);
// Such as "integer of 4 bytes".
std::string describe(const Type& type);

}  // namespace tickrec::types
