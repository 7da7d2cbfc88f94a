#include "game/types/program.hpp"

#include <algorithm>
#include <bit>
#include <set>

#include "base/limits.hpp"

namespace tickrec::types {
namespace {

constexpr int kDeepestNesting = 200;

void require(bool condition, const Type& type, std::string_view fault) {
  if (!condition)
    fail(Cause::kInvalid, "the game's schema is wrong: type '{}' {}", type.name, fault);
}

bool has_plausible_size(const Type& type) {
  switch (type.kind) {
    case TICKREC_TYPE_BOOL:
    case TICKREC_TYPE_INT:
    case TICKREC_TYPE_UINT:
      return type.size <= 8 && std::has_single_bit(type.size);
    case TICKREC_TYPE_FLOAT:
      return type.size == 4 || type.size == 8;
    case TICKREC_TYPE_ENUM:
      return type.element->is_number() && type.element->kind < TICKREC_TYPE_FLOAT &&
             type.element->size == type.size;
    case TICKREC_TYPE_POINTER:
      return type.size == 8;
    case TICKREC_TYPE_OPTIONAL:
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
    type.kind = static_cast<tickrec_type_kind>(entry.kind);
    type.size = entry.size;
    type.alignment = std::bit_floor(std::max<uint64_t>(entry.alignment, 1));
    type.construct = reinterpret_cast<uint64_t>(entry.construct);

    const uint64_t element = address_of(entry.element);
    if (type.embeds_elements() || type.kind == TICKREC_TYPE_ENUM) {
      type.element = read(element, depth + 1);
    } else if (type.kind == TICKREC_TYPE_POINTER ? element != 0 : has_elements(type)) {
      pending_.emplace_back(&type, element);
    }
    require(has_plausible_size(type), type, "has a size that does not suit its kind");
    for (uint64_t i = 0; i < entry.member_count; ++i) {
      const uint64_t member = address_of(entry.members) + i * sizeof(tickrec_member);
      add_member(type, entry_at<tickrec_member>(member), depth);
    }
    return finished_[address] = &type;
  }

  static bool has_elements(const Type& type) {
    return type.owns_elements() && type.kind != TICKREC_TYPE_STRING;
  }

  void add_member(Type& type, const tickrec_member& member, int depth) {
    const std::string name(file_.string_at(address_of(member.name)));
    if (type.kind == TICKREC_TYPE_ENUM) {
      type.enumerators.emplace(member.value, name);
      return;
    }
    const Field field{name, static_cast<uint64_t>(member.value),
                      read(address_of(member.type), depth + 1)};
    require(type.kind == TICKREC_TYPE_STRUCT, type, "has members, but is no struct or enum");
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

const Field* Type::field(std::string_view field_name) const {
  const auto found = std::ranges::find(fields, field_name, &Field::name);
  return found == fields.end() ? nullptr : &*found;
}

Program::Program(Bytes library) : file_(std::move(library)), definition_(file_) {
  root_ = definition_.schema != 0 ? TypeReader(file_, types_).read_all(definition_.schema)
                                  : &types_.emplace_back(Type{.size = 1});
}

std::optional<std::string_view> Program::literal_at(uint64_t address) const {
  const elf::Section* constants = file_.section(".rodata");
  if (constants == nullptr || address - constants->address >= constants->data.size() ||
      file_.symbol_at(address) != nullptr) {
    return std::nullopt;
  }
  const BytesView rest = constants->data.substr(address - constants->address);
  return rest.substr(0, rest.find('\0'));
}

std::string display_name(const elf::Symbol& symbol) {
  if (!symbol.name.starts_with(ingame::kAssetSymbolPrefix)) return elf::demangle(symbol.name);
  return "the asset " + from_hex(symbol.name.substr(ingame::kAssetSymbolPrefix.size()));
}

}  // namespace tickrec::types
