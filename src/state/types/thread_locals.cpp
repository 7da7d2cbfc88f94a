#include "state/types/thread_locals.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "state/types/program.hpp"

namespace tickrec::types {
namespace {

// Such as "route_cache", so that it can be part of a path. Two files may each have one of a name.
std::string field_name(const elf::Symbol& variable, const Type& set) {
  std::string name = path_name(variable);
  name.erase(0, name.rfind(':') + 1);
  while (set.field(name) != nullptr) name += '_';
  return name;
}

}  // namespace

const Type& read_thread_local_sets(const elf::File& library, const elf::Symbol& table,
                                   const DebugIndex& index, TypeReader& reader,
                                   std::deque<Type>& types) {
  Type& set = types.emplace_back(Type{.kind = Kind::kStruct, .size = 1, .name = "thread_local"});
  for (const elf::Symbol& variable : library.symbols()) {
    if (variable.kind != elf::Symbol::Kind::kThreadLocal) continue;
    if (variable.size == 0 || std::max(variable.address, variable.size) > limits::kWorldBytes)
      continue;
    const auto entry = index.thread_locals.find(variable.address);
    const Type* type =
        entry != index.thread_locals.end() ? reader.read_type_of(entry->second) : nullptr;
    if (type == nullptr || type->size != variable.size)
      type = &types.emplace_back(Type{.size = variable.size});
    set.fields.push_back({field_name(variable, set), variable.address, type});
    set.size = std::max(set.size, variable.address + variable.size);
    set.alignment = std::max(set.alignment, type->alignment);
  }
  constexpr uint64_t kWordBytes = sizeof(uint64_t);
  const Type& owner = types.emplace_back(
      Type{.kind = Kind::kOwner, .size = kWordBytes, .alignment = kWordBytes, .element = &set});
  return types.emplace_back(
      Type{.kind = Kind::kArray, .size = table.size, .alignment = kWordBytes, .element = &owner});
}

}  // namespace tickrec::types
