#include "state/types/statics.hpp"

#include "state/types/guards.hpp"
#include "state/types/value.hpp"

namespace tickrec::types {
namespace {

BytesView without_last_zeros(BytesView bytes) {
  return bytes.substr(0, bytes.find_last_not_of('\0') + 1);
}

BytesView part_of(BytesView bytes, uint64_t offset, uint64_t size) {
  return without_last_zeros(bytes.substr(std::min(offset, bytes.size()), size));
}

void add_written(const Static& whole, const WorldView& world, std::vector<Static>& found) {
  if (!world.has(whole.address, whole.size) || whole.bytes_in(world) == whole.first_bytes) return;
  const Type* const type = whole.type;
  if (type == nullptr || type->kind != Kind::kStruct || whole.value_address != whole.address ||
      type->is_partial || type->is_polymorphic || type->fields.empty())
    return found.push_back(whole);
  for (const Field& field : type->fields) {
    Static member = whole;
    // The standard library's members mean nothing to a user.
    if (!field.name.empty() && !field.name.starts_with('_')) member.path += "." + field.name;
    member.address = member.value_address = whole.address + field.offset;
    member.size = field.type->size;
    member.type = field.type;
    member.first_bytes = part_of(whole.first_bytes, field.offset, member.size);
    add_written(member, world, found);
  }
}

void add_thread_locals(const elf::Symbol& table, const WorldView& world,
                       std::vector<Static>& found) {
  const Program& program = world.program();
  const elf::Section* const first_values = program.file().section(".tdata");
  const Catalogue::Global* const sets = program.types().global(table);
  const Type* const owner = sets != nullptr ? sets->type->element : nullptr;
  const Type* const set = owner != nullptr ? owner->element : nullptr;
  for (const elf::Symbol& variable : program.file().symbols()) {
    if (variable.kind != elf::Symbol::Kind::kThreadLocal) break;
    if (is_tools_own(variable)) continue;
    Static one{.path = path_name(variable),
               .size = variable.size,
               .symbol = &variable,
               .is_functions_own = is_function_static(variable),
               .first_bytes = part_of(first_values != nullptr ? first_values->data : "",
                                      variable.address, variable.size)};
    for (const Field& field : set != nullptr ? std::span(set->fields) : std::span<const Field>()) {
      if (field.offset == variable.address) one.type = field.type;
    }
    for (one.holder = table.address; one.holder < table.address + table.size;
         one.holder += sizeof(uint64_t)) {
      one.address = one.value_address = world.read(one.holder) + variable.address;
      add_written(one, world, found);
    }
  }
}

}  // namespace

BytesView Static::bytes_in(const WorldView& world) const {
  return exists_in(world) ? without_last_zeros(world.bytes(address, size)) : first_bytes;
}

uint64_t Static::digest_in(const WorldView& world) const {
  if (type == nullptr || !exists_in(world)) return std::hash<BytesView>()(bytes_in(world));
  return Value(world, *type, value_address).digest();
}

std::vector<Static> written_statics(const WorldView& world) {
  const Program& program = world.program();
  std::vector<Static> found;
  const Guards guards(program);
  std::map<uint64_t, const elf::Symbol*> guarded;
  for (const elf::Symbol& global : program.globals()) guarded[guards.of(global)] = &global;

  for (const elf::Symbol& global : program.globals()) {
    if (global.name == ingame::kThreadLocalsSymbol && world.has(global.address, global.size))
      add_thread_locals(global, world, found);
    const elf::Symbol& value = guarded.contains(global.address) ? *guarded[global.address] : global;
    if (is_librarys(value) && !is_guard(value)) continue;
    const Catalogue::Global* const declared = program.types().global(value);
    add_written({.path = program.path_of(value),
                 .address = global.address,
                 .size = global.size,
                 .symbol = &global,
                 .is_functions_own = is_guard(global) || is_function_static(global) ||
                                     (declared != nullptr && !declared->function.empty()),
                 .type = declared != nullptr ? declared->type : nullptr,
                 .value_address = value.address,
                 .first_bytes = part_of(program.file().from(global.address), 0, global.size)},
                world, found);
  }
  return found;
}

}  // namespace tickrec::types
