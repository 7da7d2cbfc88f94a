#include "rerun/causes/path_state.hpp"

#include "base/error.hpp"
#include "state/types/catalogue.hpp"
#include "state/types/lua_layout.hpp"

namespace tickrec::rerun {
namespace {

using types::Kind;
using types::PathPart;
using types::Value;
using types::WorldView;
namespace layout = types::lua::layout;

constexpr uint64_t kLuaSlotBytes = offsetof(layout::Value, others);
constexpr uint64_t kLargestWatchedTableBytes = 64 << 10;
constexpr int kDeepestInheritance = 16;

void watch(Traps& traps, uint64_t address, uint64_t size) {
  if (address != 0 && size > 0) traps.insert({Trap::Kind::kChange, address, size});
}

uint64_t node_count(const WorldView& world, const layout::Table& table) {
  return world.has(table.nodes) ? 1ULL << (table.log2_nodes & 31) : 0;
}

// Zero if the table itself has no such key.
uint64_t slot_in(const WorldView& world, const layout::Table& table, const PathPart& key) {
  const uint64_t index = key.index;
  if (key.is_index() && index - 1 < table.array_length()) {
    const uint64_t slot = table.array + (index - 1) * sizeof(layout::Value);
    return world.read<layout::Value>(slot).is_nil() ? 0 : slot;
  }
  for (uint64_t i = 0; i < node_count(world, table); ++i) {
    const uint64_t node = table.nodes + i * sizeof(layout::Node);
    if (world.read<layout::Node>(node).value().is_nil()) continue;
    const layout::Value its = world.read<layout::Node>(node).key();
    if (key.is_index()
            ? its.tag == layout::kInteger && its.bits == index
            : (its.is(layout::kShortString) || its.is(layout::kLongString)) &&
                  types::lua::Reader(world).text({types::lua::Sort::kString, its.bits}) == key.name)
      return node;
  }
  return 0;
}

// The slot that a script reads for that key, which may be an inherited one, or zero.
uint64_t watch_table(const WorldView& world, uint64_t address, const PathPart& key, Traps& route) {
  constexpr uint64_t kShape = offsetof(layout::Table, flags);
  for (int depth = 0; depth < kDeepestInheritance; ++depth) {
    const auto table = world.read<layout::Table>(address);
    watch(route, address + kShape, offsetof(layout::Table, next_grey) - kShape);
    if (const uint64_t slot = slot_in(world, table, key)) return slot;
    // The key may come to be anywhere.
    if (const uint64_t index = key.index; key.is_index() && index - 1 < table.array_length())
      watch(route, table.array + (index - 1) * sizeof(layout::Value), kLuaSlotBytes);
    if (const uint64_t bytes = node_count(world, table) * sizeof(layout::Node);
        bytes <= kLargestWatchedTableBytes)
      watch(route, table.nodes, bytes);
    if (table.metatable == 0) break;
    const uint64_t parent = slot_in(world, world.read<layout::Table>(table.metatable), {"__index"});
    if (parent == 0 || !world.read<layout::Value>(parent).is(layout::kTable)) break;
    watch(route, parent, kLuaSlotBytes);
    address = world.read(parent);
  }
  return 0;
}

// A Value stands for what a smart pointer, an optional or a variant holds, and so hides these.
void watch_holder(const WorldView& world, const types::Type* type, uint64_t address, Traps& route) {
  for (; type->kind == Kind::kOptional; type = type->element)
    watch(route, address + type->element->size, 1);
  if (type->is_smart_pointer()) watch(route, address, sizeof(void*));
  if (type->kind != Kind::kVariant) return;
  watch(route, address + type->element->fields.front().offset, 1);
  if (const types::Field* const held = types::alternative_of(world, *type, address))
    watch_holder(world, held->type, address, route);
}

void watch_way_into(const WorldView& world, Value parent, const PathPart& part, Traps& route) {
  if (parent.type().is_pointer()) watch(route, parent.address(), sizeof(void*));
  if (parent.form() == Value::Form::kPointer)
    parent = part.is_index() ? parent.target() : parent.first_target();
  const types::Type& type = parent.type();
  if (parent.form() == Value::Form::kList) {
    if (type.kind != Kind::kArray) watch(route, parent.address(), type.size);
    if (type.kind == Kind::kBits) return;
    const types::Elements elements = types::elements_of(world, type, parent.address());
    if (static_cast<uint64_t>(part.index) < elements.count)
      watch_holder(world, type.element, elements.address(part.index), route);
  } else if (const types::Field* const field = type.field(part.name)) {
    watch_holder(world, field->type, parent.address() + field->offset, route);
  } else {
    for (const auto& [name, symbol] : world.program().named_globals()) {
      if (name == part.name)
        watch_holder(world, world.program().types().global(*symbol)->type, symbol->address, route);
    }
  }
}

void watch_own_bytes(const WorldView& world, const Value& value, Traps& own) {
  const types::Type& type = value.type();
  watch(own, value.address(), type.size);
  if (type.is_string()) {
    const types::Elements letters = types::elements_of(world, type, value.address());
    if (world.has(letters.first)) watch(own, letters.first, letters.count);
  } else if (type.is_pointer() && value.is_text()) {
    if (const uint64_t letters = world.read(value.address()); world.has(letters))
      watch(own, letters, world.text_at(letters).value_or("").size() + 1);
  }
}

void describe(const WorldView& world, const Value& value, Targets targets, PathState& state) {
  const types::Type& type = value.type();
  state.is_text = value.is_text();
  if (type.is_pointer() && !state.is_text) {
    const uint64_t target = types::pointer_at(world, type, value.address());
    state.identity = fmt::format("&({:#x})", target);
    state.text = targets == Targets::kByName || target == 0 ? value.text() : state.identity;
  } else if (value.form() == Value::Form::kTable) {
    state.identity = fmt::format("the table at {:#x}", value.address());
    state.text = targets == Targets::kByName ? value.text() : state.identity;
  } else {
    state.identity = type.kind == Kind::kFunction ? Bytes(world.bytes(value.address(), type.size))
                     : type.is_number()           ? value.text()
                     : state.is_text              ? '"' + std::get<std::string>(value.scalar())
                                                  : fmt::format("#{}", value.digest());
    state.text = value.text();
    // A float's text may be rounded.
    if (type.kind == Kind::kFloat) state.identity += world.bytes(value.address(), type.size);
  }
  state.identity += type.name;
}

}  // namespace

PathState follow_path(const WorldView& world, Value start, std::span<const PathPart> path,
                      Targets targets) {
  PathState state{.places = {{start.address(), &start.type()}}};
  std::optional<Value> value = std::move(start);
  uint64_t slot = 0;  // Of Lua's, that holds `value`.
  for (const PathPart& part : path) {
    watch(state.route, std::exchange(slot, 0), kLuaSlotBytes);
    if (value->form() == Value::Form::kTable) {
      slot = watch_table(world, value->address(), part, state.route);
    } else {
      watch_way_into(world, *value, part, state.route);
    }
    state.stands_alone = value->form() != Value::Form::kTable && value->type().kind != Kind::kBits;
    value = part.is_index() ? value->element(part.index) : value->field(part.name);
    if (!value) return state;
    state.places.emplace_back(value->address(), &value->type());
  }
  if (slot != 0) {
    watch(state.own, slot, kLuaSlotBytes);
  } else if (value->form() == Value::Form::kScalar || value->form() == Value::Form::kPointer) {
    watch_own_bytes(world, *value, state.own);
  } else {
    fail(Cause::kInvalid,
         "that path has several values, so name one. `tickrec diff` lists those that changed");
  }
  describe(world, *value, targets, state);
  return state;
}

}  // namespace tickrec::rerun
