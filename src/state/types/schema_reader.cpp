#include "state/types/schema_reader.hpp"

#include <algorithm>
#include <bit>

#include "base/limits.hpp"
#include "tickrec/schema.h"

namespace tickrec::types {
namespace {

static_assert(static_cast<int>(Kind::kHashTable) == TICKREC_TYPE_HASH_TABLE);

constexpr int kDeepestNesting = 200;

void require(bool condition, const Type& type, std::string_view fault) {
  if (!condition)
    fail(Cause::kInvalid, "the game's schema is wrong: type '{}' {}", type.name, fault);
}

bool has_plausible_size(const Type& type) {
  switch (type.kind) {
    case Kind::kBool:
    case Kind::kInt:
    case Kind::kUint:
      return type.size <= 8 && std::has_single_bit(type.size);
    case Kind::kFloat:
      return type.size == 4 || type.size == 8;
    case Kind::kEnum:
      return type.element->is_number() && type.element->kind < Kind::kFloat &&
             type.element->size == type.size;
    case Kind::kPointer:
      return type.size == 8;
    case Kind::kOptional:
      return type.size > type.element->size;
    default:
      return true;
  }
}

// Copies the tables out of a library. They are a user's input, so each is checked.
class TypeReader {
 public:
  TypeReader(const elf::File& file, std::deque<Type>& types) : file_(file), types_(types) {}

  const Type* read_all(uint64_t root_address) {
    const Type* root = read(root_address, 0);
    while (!pending_.empty()) {
      const auto [type, element] = pending_.back();
      pending_.pop_back();
      type->element = read(element, 0);
    }
    return root;
  }

 private:
  static uint64_t address_of(const void* pointer) { return reinterpret_cast<uint64_t>(pointer); }

  template <typename Entry>
  Entry entry_at(uint64_t address) const {
    const BytesView bytes = file_.from(address);
    if (bytes.size() < sizeof(Entry))
      fail(Cause::kInvalid, "the game's schema must be constant data");
    return ByteReader(bytes).fixed<Entry>();
  }

  // Recursion follows only what a type embeds, which cannot lead back to it.
  const Type* read(uint64_t address, int depth) {
    if (const auto known = finished_.find(address); known != finished_.end()) return known->second;
    const auto entry = entry_at<tickrec_type>(address);
    Type& type = types_.emplace_back();
    if (entry.name != nullptr) type.name = file_.string_at(address_of(entry.name));
    require(depth < kDeepestNesting, type, "contains itself");
    require(entry.kind <= TICKREC_TYPE_HASH_TABLE, type, "is of an unknown kind");
    require(entry.size > 0 && entry.size <= limits::kWorldBytes, type, "has an impossible size");
    type.kind = static_cast<Kind>(entry.kind);
    type.is_partial = type.kind == Kind::kStruct;
    type.size = entry.size;
    type.alignment = std::bit_floor(std::max<uint64_t>(entry.alignment, 1));
    type.construct = reinterpret_cast<uint64_t>(entry.construct);

    const uint64_t element = address_of(entry.element);
    if (type.kind == Kind::kArray || type.kind == Kind::kOptional || type.kind == Kind::kEnum) {
      type.element = read(element, depth + 1);
    } else if (type.kind == Kind::kPointer ? element != 0
                                           : type.is_container() || type.is_pointer()) {
      pending_.emplace_back(&type, element);
    }
    require(has_plausible_size(type), type, "has a size that does not suit its kind");
    for (uint64_t i = 0; i < entry.member_count; ++i) {
      const uint64_t member = address_of(entry.members) + i * sizeof(tickrec_member);
      add_member(type, entry_at<tickrec_member>(member), depth);
    }
    return finished_[address] = &type;
  }

  void add_member(Type& type, const tickrec_member& member, int depth) {
    const std::string name(file_.string_at(address_of(member.name)));
    if (type.kind == Kind::kEnum) {
      type.enumerators.emplace_back(name, member.value);
      return;
    }
    const Field field{name, static_cast<uint64_t>(member.value),
                      read(address_of(member.type), depth + 1)};
    require(type.kind == Kind::kStruct, type, "has members, but is no struct or enum");
    require(type.field(name) == nullptr, type, "names a field twice: " + name);
    require(field.offset <= type.size && field.type->size <= type.size - field.offset, type,
            "has a field outside itself: " + name);
    type.fields.push_back(field);
  }

  const elf::File& file_;
  std::deque<Type>& types_;
  std::map<uint64_t, const Type*> finished_;
  std::vector<std::pair<Type*, uint64_t>> pending_;
};

}  // namespace

const Type& read_schema(const elf::File& file, uint64_t root_address, std::deque<Type>& types) {
  return *TypeReader(file, types).read_all(root_address);
}

}  // namespace tickrec::types
