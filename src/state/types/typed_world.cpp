#include "state/types/typed_world.hpp"

#include <algorithm>
#include <unordered_set>

#include "state/types/elements.hpp"

namespace tickrec::types {
namespace {

// Before a vtable's functions come the way to the start of the object, and then its type_info.
constexpr uint64_t kOffsetToTopBytes = 16;
// A struct is seldom larger than this up to a member by which it is linked, and a pool often is.
constexpr uint64_t kFarthestLinkOffset = 4096;

constexpr uint64_t kElementsTried = 16;
// A shared_ptr's counts are a pointer to a vtable and two numbers. Then comes its object, a pointer
// to that, its deleter, or its array's length.
constexpr uint64_t kCountsBytes = 16;
// In that vtable, the function that calls the deleter follows two destructors.
constexpr uint64_t kDisposeSlot = 16;

bool embeds(const Type& holder, const Type& member, uint64_t offset) {
  const auto is_there = [&](const Field& part) {
    return offset >= part.offset && offset - part.offset < part.type->size &&
           ((offset == part.offset && part.type == &member) ||
            embeds(*part.type, member, offset - part.offset));
  };
  return holder.kind == Kind::kStruct && (std::ranges::any_of(holder.fields, is_there) ||
                                          std::ranges::any_of(holder.bases, is_there));
}

std::unordered_set<const Type*> structs_within(const Type& holder) {
  std::unordered_set<const Type*> found;
  for (std::vector<const Type*> next{&holder}; !next.empty();) {
    const Type& type = *next.back();
    next.pop_back();
    for (const auto* const parts : {&type.fields, &type.bases}) {
      for (const Field& part : *parts) {
        if (part.type->kind == Kind::kStruct && found.insert(part.type).second)
          next.push_back(part.type);
      }
    }
  }
  return found;
}

// One shared name makes it no accident.
bool has_header(const Type& holder, const Type& header) {
  bool shares_a_name = false;
  for (const Field& field : header.fields) {
    const auto twin = std::ranges::find_if(holder.fields, [&](const Field& other) {
      return other.offset == field.offset && other.type->size == field.type->size;
    });
    if (twin == holder.fields.end()) return false;
    shares_a_name = shares_a_name || twin->plain_name() == field.plain_name();
  }
  return shares_a_name;
}

bool is_padding(const Type& type, uint64_t offset) {
  return offset < type.size &&
         std::ranges::none_of(
             type.fields,
             [&](const Field& field) { return offset - field.offset < field.type->size; });
}

bool has_padding(const Type& type) {
  return is_padding(type, 0) || std::ranges::any_of(type.fields, [&](const Field& field) {
           return is_padding(type, field.offset + field.type->size);
         });
}

}  // namespace

bool is_same_type(const Type& one, const Type& other) {
  return &one == &other ||
         (one.kind == other.kind && one.size == other.size && one.name == other.name);
}

uint64_t end_of_fields(const Type& type) {
  uint64_t end = 0;
  for (const Field& field : type.fields) end = std::max(end, field.offset + field.type->size);
  return type.kind == Kind::kStruct ? end : type.size;
}

const Field* flexible_array_of(const Type& type) {
  if (type.kind != Kind::kStruct || type.fields.empty()) return nullptr;
  const Type& last = *type.fields.back().type;
  const bool is_array = last.kind == Kind::kArray || last.kind == Kind::kText;
  return is_array && last.size == 0 ? &type.fields.back() : nullptr;
}

const Field* last_array_of_one(const Type& type) {
  if (type.kind != Kind::kStruct || type.fields.empty()) return nullptr;
  const Type& last = *type.fields.back().type;
  const bool is_array = last.kind == Kind::kArray || last.kind == Kind::kText;
  return is_array && last.length() == 1 ? &type.fields.back() : nullptr;
}

const Field* open_end_of(const Type& type) {
  const Field* one = last_array_of_one(type);
  return one != nullptr && one->type->element->is_byte() ? one : flexible_array_of(type);
}

const Type* TypedWorld::root_type() {
  if (types_.root() != nullptr) return types_.root();
  const uint64_t root = header().root;
  if (const elf::Symbol* symbol = program().file().symbol_at(root)) {
    const Catalogue::Global* global = types_.global(*symbol);
    return global != nullptr && symbol->address == root ? global->type : nullptr;
  }
  const std::optional<Block> block = blocks_.at(root);
  if (!block) return nullptr;
  std::vector<const Type*> fitting;
  const auto consider = [&](const Type* type) {
    if (type->kind == Kind::kStruct && block->is_for(type->size)) fitting.push_back(type);
  };
  std::ranges::for_each(types_.root_candidates(), consider);
  if (fitting.empty()) {
    for (const auto& [name, type] : types_.records()) consider(type);
  }
  // The root is hardly a struct that another of them holds.
  const std::vector<const Type*> all = fitting;
  std::erase_if(fitting, [&](const Type* type) {
    return std::ranges::any_of(all, [&](const Type* other) {
      return other != type && std::ranges::any_of(other->fields, [&](const Field& field) {
               return field.type == type || field.type->element == type;
             });
    });
  });
  return fitting.size() == 1 ? fitting.front() : nullptr;
}

std::optional<Run> TypedWorld::object_at(uint64_t address) {
  if (!has_state(address, sizeof(uint64_t))) return std::nullopt;
  const uint64_t pointer = read(address);
  if (!program().holds(pointer)) return std::nullopt;
  const auto [known, is_new] = vtables_.try_emplace(pointer);
  Vtable& vtable = known->second;
  if (const elf::Symbol* symbol = is_new ? program().file().symbol_at(pointer - 1) : nullptr;
      symbol != nullptr && pointer - symbol->address >= kOffsetToTopBytes) {
    vtable.type = types_.class_of(*symbol);
    if (vtable.type != nullptr) vtable.offset = -read(pointer - kOffsetToTopBytes);
  }
  if (vtable.type == nullptr || vtable.offset >= vtable.type->size ||
      !has_state(address - vtable.offset, vtable.type->size)) {
    return std::nullopt;
  }
  return Run{vtable.type, address - vtable.offset};
}

std::optional<Run> TypedWorld::callable_in(uint64_t function) {
  for (const uint64_t offset : {kInvokerOffset, kManagerOffset}) {
    const uint64_t code = read(function + offset);
    const auto [known, is_new] = callables_.try_emplace(code);
    if (const elf::Symbol* symbol = is_new ? program().file().symbol_at(code) : nullptr)
      known->second = types_.callable_of(*symbol);
    const Type* type = known->second;
    if (type == nullptr || read(function + kManagerOffset) == 0) continue;
    const uint64_t address = types_.is_kept_in_function(*type) ? function : read(function);
    if (has_state(address, type->size)) return Run{type, address};
  }
  return std::nullopt;
}

TypedWorld::Counts TypedWorld::counts_at(uint64_t address) {
  if (!has(address, kCountsBytes + sizeof(uint64_t)) || !program().holds(read(address))) return {};
  const uint64_t functions = read(address);
  const auto [known, is_new] = counts_.try_emplace(functions);
  const elf::Symbol* vtable = is_new ? program().file().symbol_at(functions) : nullptr;
  if (vtable == nullptr) return known->second;
  const elf::Symbol* dispose = vtable->name.starts_with("_ZTVSt19_Sp_counted_deleter")
                                   ? program().file().symbol_at(read(functions + kDisposeSlot))
                                   : nullptr;
  return known->second = {types_.class_counted_by(*vtable),
                          vtable->name.starts_with("_ZTVSt23_Sp_counted_ptr_inplace"),
                          dispose != nullptr ? types_.callable_of(*dispose) : nullptr};
}

std::optional<Run> TypedWorld::shared_object(const Type& pointer, uint64_t address) {
  if (pointer.kind != Kind::kShared) return std::nullopt;
  const uint64_t at = read(address + sizeof(uint64_t));
  const Counts counts = counts_at(at);
  if (counts.object == nullptr) return std::nullopt;
  const Run object{counts.object,
                   counts.has_object_within
                       ? ingame::round_up(at + kCountsBytes, counts.object->alignment)
                       : read(at + kCountsBytes)};
  const Type* declared = pointer.element;
  const bool is_shown = declared != nullptr && read(address) - object.address < object.type->size &&
                        (is_same_type(*declared, *object.type) ||
                         (declared->is_polymorphic && object.type->is_polymorphic));
  return !is_shown && has(object.address, object.type->size) ? std::optional(object) : std::nullopt;
}

std::optional<Run> TypedWorld::deleter_of(uint64_t shared_pointer) {
  const uint64_t at = read(shared_pointer + sizeof(uint64_t));
  const Type* deleter = counts_at(at).deleter;
  if (deleter == nullptr || end_of_fields(*deleter) == 0) return std::nullopt;
  const Run run{deleter, ingame::round_up(at + kCountsBytes, deleter->alignment)};
  return has(run.address, deleter->size) ? std::optional(run) : std::nullopt;
}

std::vector<const Type*> TypedWorld::possible_subclasses(const Type& base, uint64_t address) {
  if (base.kind != Kind::kStruct || base.is_polymorphic) return {};
  const auto [known, is_new] = subclasses_.try_emplace(&base);
  if (is_new) {
    const auto is_first = [&](const Field& one) { return one.offset == 0 && one.type == &base; };
    for (const Type* const type : records_around(base)) {
      if (std::ranges::any_of(type->bases, is_first)) known->second.push_back(type);
    }
  }
  std::vector<const Type*> fitting = known->second;
  const std::optional<Block> block = fitting.empty() ? std::nullopt : blocks_.at(address);
  std::erase_if(fitting, [&](const Type* type) { return !block || !block->is_for(type->size); });
  return fitting;
}

const std::vector<TypedWorld::Tenant>& TypedWorld::tenants_of(const Type& header) {
  const auto [known, is_new] = tenants_.try_emplace(&header);
  if (!is_new || header.kind != Kind::kStruct || header.is_polymorphic || header.fields.empty() ||
      !has_padding(header))
    return known->second;
  for (const auto& [name, holder] : types_.records()) {
    if (holder->kind != Kind::kStruct || !has_header(*holder, header)) continue;
    for (const Field& field : holder->fields) {
      if (is_padding(header, field.offset)) known->second.push_back({holder, &field});
    }
  }
  return known->second;
}

const std::vector<const Type*>& TypedWorld::records_around(const Type& member) {
  if (!records_around_) {
    records_around_.emplace();
    for (const auto& [name, record] : types_.records()) {
      for (const Type* const inner : structs_within(*record))
        (*records_around_)[inner].push_back(record);
    }
  }
  return (*records_around_)[&member];
}

const std::vector<const Type*>& TypedWorld::holders_of(const Type& member, uint64_t offset) {
  static const std::vector<const Type*> kNone;
  if (member.kind != Kind::kStruct || offset > kFarthestLinkOffset) return kNone;
  const auto [known, is_new] = holders_.try_emplace({&member, offset});
  if (is_new) {
    for (const Type* const type : records_around(member)) {
      if (type->size > member.size && embeds(*type, member, offset)) known->second.push_back(type);
    }
  }
  return known->second;
}

std::optional<Run> TypedWorld::counted_array(const Type& pointer, uint64_t address) {
  constexpr uint64_t kWord = sizeof(uint64_t);
  const Type& element = *pointer.element;
  const uint64_t first = pointer_at(*this, pointer, address);
  if (const uint64_t counts = pointer.kind == Kind::kShared ? read(address + kWord) : 0;
      counts > first && has(counts, kCountsBytes + kWord) && blocks_.at(first)) {
    const elf::Symbol* vtable = program().file().symbol_at(read(counts));
    const uint64_t count = read(counts + kCountsBytes);
    if (vtable != nullptr && vtable->name.starts_with("_ZTVSt17_Sp_counted_array") &&
        count <= (counts - first) / element.size && counts < blocks_.at(first)->end())
      return Run{&element, first, count};
  }
  return array_after_count(element, first);
}

std::optional<Run> TypedWorld::array_after_count(const Type& element, uint64_t first) {
  constexpr uint64_t kWord = sizeof(uint64_t);
  if (is_trivial(element)) return std::nullopt;
  const uint64_t header = std::max(kWord, element.alignment);
  const std::optional<Block> block = blocks_.at(first - header);
  const uint64_t count = block ? read(first - kWord) : 0;
  if (count == 0 || count > block->size || !block->is_for(header + count * element.size))
    return std::nullopt;
  const Run run{&element, first, count};
  return is_zeroes(bytes(run.end(), block->end() - run.end())) ? std::optional(run) : std::nullopt;
}

bool TypedWorld::may_be_a_member(const Type& type, uint64_t address) {
  const std::optional<Block> block = blocks_.target_of(address);
  return block &&
         std::ranges::any_of(holders_of(type, address - block->payload),
                             [&](const Type* holder) { return block->is_for(holder->size); });
}

std::vector<Run> TypedWorld::virtual_bases_of(const Type& type, uint64_t address) const {
  std::vector<Run> found;
  const auto add_those_of = [&](Run derived) {
    for (const VirtualBase& base : derived.type->virtual_bases) {
      const uint64_t slot = read(derived.address + base.from) - base.slot;
      if (!program().holds(slot)) continue;
      const Run run{base.type, derived.address + base.from + read(slot)};
      if (std::ranges::count(found, run.type, &Run::type) == 0) found.push_back(run);
    }
  };
  add_those_of({&type, address});
  for (size_t done = 0; done < found.size();) add_those_of(found[done++]);
  return found;
}

bool TypedWorld::holds_several(const Block& block, const Type& type) const {
  return !block.is_for(type.size) ||
         !is_zeroes(bytes(block.payload + type.size, block.size - type.size));
}

std::optional<Run> TypedWorld::contents_of(const Block& block, const Type& type, uint64_t address) {
  const uint64_t offset = address - block.payload;
  if (type.size == 0 || flexible_array_of(type) != nullptr) return std::nullopt;
  const auto is_zero_from = [&](uint64_t size) {
    return is_zeroes(bytes(block.payload + size, block.size - size));
  };
  std::vector<Run> ways;
  const uint64_t count = block.size / type.size;
  // A larger struct that starts with this one seldom has pointers where an array would.
  const auto has_its_pointers = [&] {
    return std::ranges::all_of(type.fields, [&](const Field& field) {
      for (uint64_t i = 0; field.type->is_pointer() && i < std::min(count, kElementsTried); ++i) {
        const uint64_t pointer = read(block.payload + i * type.size + field.offset);
        if (pointer != 0 && !has(pointer) && !program().holds(pointer)) return false;
      }
      return true;
    });
  };
  if (offset % type.size == 0 && offset / type.size < count && block.is_for(count * type.size) &&
      is_zero_from(count * type.size)) {
    ways.push_back({&type, block.payload, count});
    if (block.is_for(type.size) && offset == 0 && is_zero_from(type.size)) return ways.front();
  }
  for (const Type* holder : holders_of(type, offset)) {
    if (block.is_for(holder->size) && is_zero_from(holder->size))
      ways.push_back({holder, block.payload});
  }
  if (ways.size() == 2 && ways.front().type == &type && !has_its_pointers()) return ways.back();
  return ways.size() == 1 ? std::optional(ways.front()) : std::nullopt;
}

}  // namespace tickrec::types
