#include "game/types/global_kinds.hpp"

namespace tickrec::types {

bool is_as_linked(const WorldView& world, const elf::Symbol& global) {
  const BytesView now = world.bytes(global.address, global.size);
  const BytesView linked = world.program().file().from(global.address).substr(0, global.size);
  return now.starts_with(linked) && now.find_first_not_of('\0', linked.size()) == BytesView::npos;
}

bool is_setting(const TypeChanges& changes, const elf::Symbol& global) {
  const DebugTypes::Global declared = changes.global_at(global.address);
  return declared.is_const && !declared.leads_to_state && !is_function_static(global);
}

bool is_state(const WorldView& original, const TypeChanges& changes, const elf::Symbol& symbol) {
  return symbol.address >= ingame::kGlobalsAddress && !is_setting(changes, symbol) &&
         !is_as_linked(original, symbol);
}

bool is_guard(const elf::Symbol& global) { return global.name.starts_with("_ZGV"); }

std::optional<std::string> class_of_vtable(const elf::Symbol& symbol) {
  constexpr std::string_view kVtable = "vtable for ";
  if (!symbol.name.starts_with("_ZTV")) return std::nullopt;
  const std::string name = elf::demangle(symbol.name);
  if (!name.starts_with(kVtable)) return std::nullopt;
  return name.substr(kVtable.size());
}

}  // namespace tickrec::types
