#include "rerun/checks/lua_values.hpp"

#include <cstring>

#include "base/error.hpp"
#include "base/text.hpp"
#include "rerun/checks/identity.hpp"
#include "rerun/checks/lua_callbacks.hpp"
#include "rerun/checks/lua_conditions.hpp"
#include "rerun/checks/lua_durations.hpp"
#include "rerun/checks/lua_enums.hpp"
#include "rerun/checks/lua_equality.hpp"
#include "rerun/checks/lua_handles.hpp"
#include "rerun/checks/lua_kept_keys.hpp"
#include "rerun/checks/lua_maps.hpp"
#include "rerun/checks/lua_own_tables.hpp"
#include "rerun/checks/lua_plumbing.hpp"
#include "rerun/checks/lua_renames.hpp"
#include "rerun/checks/lua_source.hpp"
#include "rerun/checks/lua_step.hpp"
#include "rerun/checks/lua_unsigned.hpp"
#include "rerun/checks/lua_widths.hpp"
#include "rerun/checks/stack_variables.hpp"
#include "rerun/checks/wrappers.hpp"
#include "state/types/fingerprint.hpp"

namespace tickrec::rerun {
namespace {

using types::Value;

constexpr const char* kPartType = "tickrec.part";
constexpr const char* kCurrentStep = "tickrec.step";
constexpr const char* kKeysOfThisStep = "tickrec.keys";
// The enum that the last `[]` had for its key, if it had one.
constexpr const char* kLastEnumKey = "tickrec.enum_key";
// In percent. A dead part counts as alive for one more cycle, since it has a finaliser. At Lua's
// own 200, a loop that only reads would therefore grow without end.
constexpr int kCollectorsPause = 150;

// A struct, a list or a table in the world, as Lua holds it. Each read makes one, since what it
// means depends on the way to it: another may be of a base class, or of a union's other member.
struct Part {
  Value object;
  std::optional<Value> pointer;  // That has led to it, if one has. It may start an array.
  lua_Integer step;
  bool is_reference = false;
  // Lua keys a table by an object's identity, so within a step one part is the key for all reads.
  bool is_key = false;
  bool has_several_types = false;  // Of a key.

  bool is_a_value() const { return !pointer || is_reference; }
  const Value& as_list() const {
    return pointer && object.form() == Value::Form::kStruct ? *pointer : object;
  }
};

lua_Integer current_step(lua_State* lua) {
  lua_getfield(lua, LUA_REGISTRYINDEX, kCurrentStep);
  const lua_Integer step = lua_tointeger(lua, -1);
  lua_pop(lua, 1);
  return step;
}

struct PushScalar {
  lua_State* lua;
  void operator()(std::monostate /*nothing*/) const { lua_pushnil(lua); }
  void operator()(bool value) const { lua_pushboolean(lua, static_cast<int>(value)); }
  void operator()(int64_t value) const { lua_pushinteger(lua, value); }
  void operator()(uint64_t value) const { push_unsigned(lua, value); }
  void operator()(double value) const { lua_pushnumber(lua, value); }
  void operator()(const std::string& text) const { lua_pushlstring(lua, text.data(), text.size()); }
};

Part& push_copy(lua_State* lua, Part part) {
  Part* const copy = new (lua_newuserdatauv(lua, sizeof(Part), 0)) Part(std::move(part));
  luaL_setmetatable(lua, kPartType);
  return *copy;
}

void push_part(lua_State* lua, const Value& value, lua_Integer step, bool is_reference) {
  const bool is_pointer = value.form() == Value::Form::kPointer;
  // A pointer to a number stays one, since it may start an array.
  const Value target = object_of(value);
  const Value& object =
      target.form() == Value::Form::kScalar || target.form() == Value::Form::kPointer ? value
                                                                                      : target;
  push_copy(lua, {object, is_pointer ? std::optional(value) : std::nullopt, step, is_reference});
}

// `pairs` gives the key back, as the most derived class that it has been a key as.
void push_key_for(lua_State* lua, const Part& part) {
  const Value target = object_of(part.object);
  const auto identity = static_cast<lua_Integer>(identity_of(target));
  lua_getfield(lua, LUA_REGISTRYINDEX, kKeysOfThisStep);
  if (lua_rawgeti(lua, -1, identity) == LUA_TNIL) {
    push_copy(lua, part).is_key = true;
    lua_pushvalue(lua, -1);
    return lua_rawseti(lua, -4, identity);
  }
  Part& key = *static_cast<Part*>(lua_touserdata(lua, -1));
  const Value known = object_of(key.object);
  key.has_several_types |= !are_read_alike(known, target);
  if (target.type().bases.size() > known.type().bases.size()) key.object = part.object;
  if (part.pointer && (!key.pointer || target.type().size >= known.type().size))
    key.pointer = part.pointer;
}

// What `rawequal` would say if each object had only one part.
bool are_raw_equal(lua_State* lua, int first, int second) {
  const auto* const one = static_cast<Part*>(luaL_testudata(lua, first, kPartType));
  const auto* const other = static_cast<Part*>(luaL_testudata(lua, second, kPartType));
  if (one == nullptr || other == nullptr) return lua_rawequal(lua, first, second) != 0;
  return one->step == other->step &&
         identity_of(object_of(one->object)) == identity_of(object_of(other->object));
}

int raw_equal(lua_State* lua) {
  luaL_checkany(lua, 2);
  for (const int operand : {1, 2}) {
    replace_enum_by_name(lua, operand);
    if (type_of_handle(lua, operand) == nullptr) continue;
    luaL_tolstring(lua, operand, nullptr);
    lua_replace(lua, operand);
  }
  lua_pushboolean(lua, static_cast<int>(are_raw_equal(lua, 1, 2)));
  return 1;
}

// `field` is the name that the check has read it by, if any.
void push_value(lua_State* lua, const std::optional<Value>& value, lua_Integer step,
                std::string_view field = "", bool is_reference = false) {
  if (!value) return lua_pushnil(lua);
  // Lua takes any object for true, so a flag cannot stay one. A duration stays, to keep its unit.
  if (const auto held = is_atomic(value->type()) ? only_member_of(*value) : std::nullopt)
    return push_value(lua, held, step, field);
  if (const auto pointer = pointer_standing_for(*value)) return push_value(lua, pointer, step);
  if (const auto link =
          is_a_reference_wrapper(value->type()) ? only_member_of(*value) : std::nullopt) {
    const std::optional<bool> flag = flag_behind(*link);
    return flag ? PushScalar{lua}(*flag) : push_value(lua, link, step, field, true);
  }
  if (value->type().is_reference && value->form() == Value::Form::kPointer &&
      value->type().element != nullptr && !value->type().element->is_pointer()) {
    if (const std::optional<bool> flag = flag_behind(*value)) return PushScalar{lua}(*flag);
  }
  if (value->form() != Value::Form::kScalar)
    return push_part(lua, *value, step, is_reference || value->type().is_reference);
  if (value->type().kind == types::Kind::kEnum && !value->type().enumerators.empty())
    return push_enum(lua, {&value->type(), value->integer(), may_be_a_flag(*value)});
  types::Scalar scalar = value->scalar();
  if (value->type().kind == types::Kind::kText) {
    std::string& text = std::get<std::string>(scalar);
    text.resize(std::min(text.find('\0'), text.size()));
  }
  if (auto* const text = std::get_if<std::string>(&scalar); text != nullptr && is_handle(*value))
    return push_handle(lua, *value, std::move(*text));
  std::visit(PushScalar{lua}, scalar);
  note_spellings(lua, value->type());
  note_width(lua, value->type());
  note_callback(lua, *value);
  if (lua_type(lua, -1) == LUA_TNUMBER && lua_tonumber(lua, -1) == 0 && may_be_a_flag(*value))
    note_false_zero(lua, field);
}

const Part& current_part(lua_State* lua, int argument) {
  const auto& part = *static_cast<Part*>(luaL_checkudata(lua, argument, kPartType));
  if (part.step != current_step(lua)) {
    fail(Cause::kInvalid, "this part of the world is from step {}; keep its numbers instead",
         part.step);
  }
  if (part.has_several_types) {
    fail(Cause::kInvalid,
         "this has been a key as two types, such as members of a union; keep the part as the "
         "table's value too, and read that");
  }
  return part;
}

const Part& first_argument(lua_State* lua) { return current_part(lua, 1); }

const Part& list_argument(lua_State* lua) {
  const Part& part = first_argument(lua);
  if (part.as_list().form() == Value::Form::kStruct) fail(Cause::kInvalid, "this is not a list");
  return part;
}

// That of the globals most often only reports a misspelt name.
void refuse_metamethod(const Value& table, std::string_view name) {
  if (table.form() != Value::Form::kTable || table.is_luas_globals() || !table.has_metamethod(name))
    return;
  fail(Cause::kInvalid,
       "the script would ask this table's {} function, which a check cannot run; write `pairs` for "
       "what the table itself has",
       name);
}

uint64_t length_of(const Value& list) {
  refuse_metamethod(list, "__len");
  if (list.may_lead_to_more()) {
    fail(Cause::kInvalid,
         "this points to one element or several: a plain pointer does not keep its length. Loop "
         "over the array itself, or up to the game's own count");
  }
  if (const uint64_t spare = list.spare_elements(); spare > 0) {
    fail(Cause::kInvalid,
         "this array has {} to {} elements: a plain pointer does not keep its length, nor does a "
         "flexible array. Loop up to the game's own count",
         list.size() - spare, list.size());
  }
  return list.size();
}

// Whether a script's table can have it as a key, though no path could name that.
bool is_unnamed_key(lua_State* lua, int key) {
  int is_whole = 0;
  lua_tointegerx(lua, key, &is_whole);
  return lua_isboolean(lua, key) || luaL_testudata(lua, key, kPartType) != nullptr ||
         (lua_type(lua, key) == LUA_TNUMBER && is_whole == 0) ||
         type_of_handle(lua, key) != nullptr;
}

int look_up_unnamed_key(lua_State* lua) {
  const Part& table = first_argument(lua);
  refuse_old_part(lua, 2);
  const std::optional<Value> value = table.object.look_up([&](const Value& key) {
    push_value(lua, key, table.step);
    const bool is_wanted = are_raw_equal(lua, 2, -1);
    lua_pop(lua, 1);
    return is_wanted;
  });
  push_value(lua, value, table.step);
  return 1;
}

// `type`, which gives for a script's value what it gives the script.
int type_of(lua_State* lua) {
  const auto* const part = static_cast<Part*>(luaL_testudata(lua, 1, kPartType));
  replace_enum_by_name(lua, 1);
  const char* type = type_of_handle(lua, 1);
  if (part != nullptr && part->object.type().kind == types::Kind::kLuaState) type = "table";
  if (large_unsigned(lua, 1)) type = "number";
  if (type == nullptr) return call_original(lua);
  lua_pushstring(lua, type);
  return 1;
}

// as_key() has made an enum its name. This is its number, if that name is the index.
std::optional<int64_t> enum_behind_index(lua_State* lua) {
  lua_rawgetp(lua, LUA_REGISTRYINDEX, kLastEnumKey);
  const EnumValue* const key = enum_at(lua, -1);
  lua_pop(lua, 1);  // The registry keeps it.
  const std::string* const name =
      key != nullptr ? key->type->enumerator_name(key->number) : nullptr;
  return name != nullptr && *name == text_at(lua, 2) ? std::optional(key->number) : std::nullopt;
}

void refuse_enum_that_a_script_keeps_by_number(lua_State* lua, const Value& table) {
  if (const auto number = enum_behind_index(lua); number && table.element(*number)) {
    fail(Cause::kInvalid, "this table has no key '{}', but has its number; write .value or .name",
         printable(text_at(lua, 2)));
  }
}

// Of two members of one object.
bool read_the_same(const Value& one, const Value& other) {
  if (are_one_object(object_of(one), object_of(other))) return true;
  return one.form() == Value::Form::kScalar && other.form() == Value::Form::kScalar &&
         one.scalar() == other.scalar();
}

std::optional<Value> field_of(lua_State* lua, const Part& part, std::string_view name) {
  const auto field_in = [&](const Value& object) {
    return object.field(name_in_build(lua, object, name));
  };
  if (part.pointer && part.pointer->type().element != &part.object.type()) {
    const std::optional<Value> member = part.pointer->member_pointed_to();
    if (auto declared = member ? field_in(*member) : std::nullopt) return declared;
  }
  std::optional<Value> field = field_in(part.object);
  const std::optional<Value> base = part.object.base_pointed_to();
  std::optional<Value> of_base = base ? field_in(*base) : std::nullopt;
  if (!field || !of_base) return field ? field : of_base;
  // A path means the whole object's member, and the game's code the base's.
  if (!read_the_same(*field, *of_base)) {
    fail(Cause::kInvalid,
         "{0} and its base {1} each have a field '{2}'; write [\"{1}::{2}\"] for the one that the "
         "game reads through this pointer, or [\"{0}::{2}\"]",
         printable(part.object.type().name), printable(base->type().name), printable(name));
  }
  return field;
}

int index_part(lua_State* lua) {
  const Value& object = first_argument(lua).object;
  if (object.type().is_table()) return index_map(lua);
  const Value::Form form = object.form();
  if (form == Value::Form::kTable && is_unnamed_key(lua, 2)) return look_up_unnamed_key(lua);
  if (form != Value::Form::kTable && form != Value::Form::kStruct &&
      lua_type(lua, 2) == LUA_TSTRING) {
    if (const auto text = text_at(lua, 2) == "text" ? object.wide_text() : std::nullopt) {
      PushScalar{lua}(*text);
      return 1;
    }
    if (const std::optional<int64_t> number = enum_behind_index(lua)) {
      lua_pushinteger(lua, *number);
      lua_replace(lua, 2);
    } else if (const auto end = scalar_behind(object); end && !end->type().enumerators.empty()) {
      push_world_value(lua, end);
      lua_getfield(lua, -1, lua_tostring(lua, 2));
      return 1;
    }
  }
  if (const auto large = large_unsigned(lua, 2); large || lua_type(lua, 2) == LUA_TNUMBER) {
    const Part& list = list_argument(lua);
    const std::optional<Value> element =
        list.as_list().element(large ? *large : luaL_checkinteger(lua, 2));
    if (!element && is_compared_unasked(lua, 2)) refuse_metamethod(list.as_list(), "__index");
    if (!element) refuse_missing_element(lua, list.as_list(), 2);
    push_value(lua, element, list.step);
    return 1;
  }
  const Part& part = first_argument(lua);
  size_t length = 0;
  const char* const name = luaL_checklstring(lua, 2, &length);
  const std::optional<Value> field = field_of(lua, part, {name, length});
  // A misspelt field must not read as nil. This throws, and lists the fields that there are.
  if (!field) part.object.check_path(name);
  if (!field && object.is_root()) {
    if (const types::Scalar constant = placeless_stack_variable(object.world_view(), name);
        constant != types::Scalar()) {
      std::visit(PushScalar{lua}, constant);
      return 1;
    }
  }
  if (!field && is_compared_unasked(lua, 2)) refuse_metamethod(object, "__index");
  if (!field && form == Value::Form::kTable) refuse_enum_that_a_script_keeps_by_number(lua, object);
  if (!field && form != Value::Form::kTable) {
    if (std::strpbrk(name, ".[") != nullptr)
      fail(Cause::kInvalid, "'{}' is a path, and not the name of a field", printable(name));
    // A pointer to a void* passes for one to anything.
    if (const auto end = scalar_behind(part.object); end && end->scalar() != types::Scalar()) {
      push_value(lua, end, part.step);
      lua_getfield(lua, -1, name);
      return 1;
    }
  }
  push_value(lua, field, part.step, {name, length});
  return 1;
}

// Whether it stands for the one text that it points to, and not for a list of them.
bool is_one_text(const Part& part) {
  const Value& pointer = part.object;
  if (pointer.form() != Value::Form::kPointer || !pointer.first_target().is_text()) return false;
  if (part.is_reference) return true;
  const bool starts_array = pointer.target().form() == Value::Form::kList;
  if (starts_array && (pointer.type().points_to_array || pointer.leads_first())) return false;
  // A `char (*)[16]` with a block of its own may hold a table that has one row as yet.
  const bool may_hold_rows =
      pointer.first_target().type().kind == types::Kind::kText && pointer.leads_first();
  if (pointer.may_lead_to_more() || may_hold_rows || starts_array) {
    fail(Cause::kInvalid,
         "this points to one text or several: a plain pointer does not keep its length. Write "
         "`#p[0]` for the length of the text");
  }
  return true;
}

int length_of_part(lua_State* lua) {
  const Part& part = list_argument(lua);
  if (is_one_text(part)) {
    push_value(lua, part.object.first_target(), part.step);
    lua_len(lua, -1);
  } else {
    lua_pushinteger(lua, static_cast<lua_Integer>(length_of(part.as_list())));
  }
  return 1;
}

// Whether it prints its target's contents, which another target may have too.
bool is_printed_as_its_target(const Part& part) {
  if (part.object.type().is_pointer() || scalar_behind(part.object)) return false;
  if (!part.pointer) return part.object.holder() == types::Kind::kShared;
  const types::Type& type = part.pointer->type();
  const bool is_a_unique_array = type.points_to_array && type.kind == types::Kind::kPointer;
  return !part.is_reference && !is_a_unique_array && part.pointer->leads_first();
}

int part_as_text(lua_State* lua) {
  const Part& part = first_argument(lua);
  std::string text = part.pointer.value_or(part.object).text();
  if (is_printed_as_its_target(part)) text += fmt::format(" at {:#x}", part.object.address());
  PushScalar{lua}(text);
  return 1;
}

bool is_wide_text(lua_State* lua, int index) {
  const Value* const object = object_at(lua, index);
  const types::Type* const element = object != nullptr ? object->type().element : nullptr;
  return element != nullptr && element->is_wide_character && !object->type().is_reference &&
         (object->type().is_pointer() || object->type().kind == types::Kind::kArray);
}

// A wide text is read as one beside another text. Beside a number, it is its first character.
void read_wide_texts(lua_State* lua) {
  const auto is_text = [&](int operand) {
    const Value* const object = object_at(lua, operand);
    const std::optional<Value> end = object != nullptr ? scalar_behind(*object) : std::nullopt;
    return lua_type(lua, operand) == LUA_TSTRING || (end && end->is_text());
  };
  for (const int operand : {1, 2}) {
    if (!is_wide_text(lua, operand) || !is_text(3 - operand)) continue;
    PushScalar{lua}(*object_at(lua, operand)->wide_text());
    lua_replace(lua, operand);
  }
}

// For an operator: in place of each duration, or pointer to a number or a text, that itself.
void follow_pointers(lua_State* lua, Operation operation) {
  read_wide_texts(lua);
  std::array<std::string_view, 2> units;
  for (int operand = 1; operand <= std::ssize(units); ++operand) {
    const auto* const part = static_cast<Part*>(luaL_testudata(lua, operand, kPartType));
    if (part == nullptr) continue;
    const Value& object = current_part(lua, operand).object;
    if (const std::optional<Value> scalar = scalar_behind(object, &units.at(operand - 1))) {
      push_value(lua, scalar, part->step);
      lua_replace(lua, operand);
    }
  }
  reconcile_units(lua, units, operation);
}

// `tonumber`, which would give nil for a reference or a duration.
int to_number(lua_State* lua) {
  if (lua_gettop(lua) == 1) follow_pointers(lua, Operation::kCalculation);
  replace_enum_by_name(lua, 1);
  return call_original(lua);
}

// Null for a value that may be of any type at other times: a table or a variant's.
const char* sort_of(lua_State* lua, int index) {
  if (const auto* const part = static_cast<Part*>(luaL_testudata(lua, index, kPartType))) {
    const bool varies = part->object.form() == Value::Form::kTable ||
                        part->object.is_alternative() ||
                        (part->pointer && part->pointer->is_alternative());
    return varies ? nullptr : "a struct or a list";
  }
  if (lua_type(lua, index) == LUA_TNUMBER || large_unsigned(lua, index)) return "a number";
  if (lua_type(lua, index) == LUA_TSTRING) return "a text";
  if (lua_isfunction(lua, index)) return "a function";
  return lua_isboolean(lua, index) ? "a boolean" : nullptr;
}

void refuse_two_sorts(lua_State* lua) {
  const char *const one = sort_of(lua, 1), *const other = sort_of(lua, 2);
  if (one == nullptr || other == nullptr || std::string_view(one) == other) return;
  const char* advice = "they are never equal";
  for (const int operand : {1, 2}) {
    if (lua_type(lua, operand) == LUA_TSTRING && text_at(lua, operand).size() == 1)
      advice = "use tonumber for a digit, or string.byte for a char";
  }
  if (lua_isboolean(lua, 1) || lua_isboolean(lua, 2))
    advice = "only C takes 0 and 1 for false and true";
  if (object_at(lua, 1) != nullptr || object_at(lua, 2) != nullptr)
    advice = "it is no number or text, so compare one of its fields, or a pointer with nil";
  fail(Cause::kInvalid, "{} is compared with {}: {}. For a value that may be either, use rawequal",
       one, other, advice);
}

bool equals_plain_value(lua_State* lua) {
  follow_pointers(lua, Operation::kComparison);
  if (lua_rawequal(lua, 1, 2) != 0) return true;
  if (lua_isnil(lua, 1) || lua_isnil(lua, 2)) return false;
  if (type_of_handle(lua, 1) != nullptr || type_of_handle(lua, 2) != nullptr)
    return equals_handle(lua);
  if (are_callback_and_name(lua, 1, 2)) return has_that_name(lua);
  replace_enums_by_numbers(lua);
  refuse_two_sorts(lua);
  if (are_one_in_32_bits(lua, 1, 2)) {
    fail(Cause::kInvalid,
         "{} and {} are equal in the game only as 32-bit numbers; write `& 0xffffffff` after the "
         "negative one, or use rawequal",
         lua_tointeger(lua, 1), lua_tointeger(lua, 2));
  }
  return lua_rawequal(lua, 1, 2) != 0 || equals_large_unsigned(lua, 1, 2) ||
         equals_large_unsigned(lua, 2, 1);
}

// A table finds an object by its identity, which is not what an enum, a duration or a reference
// means.
int as_key(lua_State* lua) {
  note_element_use(lua);
  lua_settop(lua, 1);
  lua_pushnil(lua);
  lua_rawsetp(lua, LUA_REGISTRYINDEX, kLastEnumKey);
  if (const auto* const part = static_cast<Part*>(luaL_testudata(lua, 1, kPartType))) {
    if (part->is_key) return 1;
    if (!current_part(lua, 1).is_a_value() || !scalar_behind(part->object)) {
      push_key_for(lua, *part);
      return 1;
    }
    follow_pointers(lua, Operation::kCalculation);
  }
  if (const EnumValue* const value = enum_at(lua, 1)) {
    lua_pushvalue(lua, 1);
    lua_rawsetp(lua, LUA_REGISTRYINDEX, kLastEnumKey);
    replace_enum_by_name(lua, 1);
    note_spellings(lua, *value->type);
  }
  return 1;
}

// `next`, `rawget` or `rawset`, with the key that `[]` would have.
template <int Arguments>
int with_plain_key(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  luaL_checkany(lua, Arguments);
  if (luaL_testudata(lua, 2, kPartType) == nullptr) return call_original(lua);
  lua_pushcfunction(lua, guarded<as_key>);
  lua_pushvalue(lua, 2);
  lua_call(lua, 1, 1);
  lua_replace(lua, 2);
  return call_original(lua);
}

// An earlier step's part still has its place, and a pointer or a script's table means no more.
bool compare_as_places(const Part& one, const Part& other) {
  const auto is_object = [](const Part& part) {
    return !part.object.type().is_pointer() && !scalar_behind(part.object);
  };
  const auto means_place = [](const Part& part) {
    return part.pointer || part.object.holder() != types::Kind::kOpaque ||
           part.object.form() == Value::Form::kTable;
  };
  return is_object(one) && is_object(other) && (means_place(one) || means_place(other));
}

bool are_same_part(lua_State* lua, const Part& one, const Part& other) {
  if (one.object.form() == Value::Form::kStruct && scalar_behind(one.object))
    return equals_plain_value(lua);
  if (one.step != other.step && !compare_as_places(one, other))
    current_part(lua, one.step < other.step ? 1 : 2);
  if (are_one_object(object_of(one.object), object_of(other.object))) return true;
  if (one.step == current_step(lua) && other.step == one.step && is_wide_text(lua, 1) &&
      is_wide_text(lua, 2) && one.object.wide_text() == other.object.wide_text()) {
    fail(Cause::kInvalid,
         "these have the same wide text in two places; compare their .text, or use rawequal");
  }
  return one.is_a_value() && other.is_a_value() && scalar_behind(one.object) &&
         equals_plain_value(lua);
}

// Given two operands.
int equals(lua_State* lua) {
  const auto* const one = static_cast<Part*>(luaL_testudata(lua, 1, kPartType));
  const auto* const other = static_cast<Part*>(luaL_testudata(lua, 2, kPartType));
  const bool is_equal = one != nullptr && other != nullptr ? are_same_part(lua, *one, *other)
                                                           : equals_plain_value(lua);
  lua_pushboolean(lua, static_cast<int>(is_equal));
  return 1;
}

// Lua would give nil for any field of a text. The upvalue is the string library.
int index_text(lua_State* lua) {
  constexpr size_t kShownBytes = 80;
  if (lua_type(lua, 2) == LUA_TNUMBER) {
    fail(Cause::kInvalid,
         "a text, as a char array is, has no indexes; write text:byte(index + 1). It ends at its "
         "first zero");
  }
  lua_pushvalue(lua, 2);
  if (lua_rawget(lua, lua_upvalueindex(1)) != LUA_TNIL) return 1;
  fail(
      Cause::kInvalid,
      "there is no field '{}': this reads as the text '{}'. If it may be a table, ask type() first",
      printable(luaL_tolstring(lua, 2, nullptr)),
      printable(text_at(lua, 1).substr(0, kShownBytes)));
}

void open_texts(lua_State* lua) {
  lua_pushliteral(lua, "");
  lua_getmetatable(lua, -1);
  lua_getglobal(lua, LUA_STRLIBNAME);
  lua_pushcclosure(lua, guarded<index_text>, 1);
  lua_setfield(lua, -2, "__index");
  lua_pop(lua, 2);
}

void require_numbers_or_texts(lua_State* lua, Operation operation) {
  follow_pointers(lua, operation);
  if (luaL_testudata(lua, 1, kPartType) != nullptr || luaL_testudata(lua, 2, kPartType) != nullptr)
    fail(Cause::kInvalid, "a struct or a list is no number or text");
}

template <int Operator>
int order_targets(lua_State* lua) {
  require_numbers_or_texts(lua, Operation::kComparison);
  replace_enums_by_numbers(lua);
  lua_pushboolean(lua, lua_compare(lua, 1, 2, Operator));
  return 1;
}

template <int Operator>
int calculate_with_targets(lua_State* lua) {
  require_numbers_or_texts(lua, Operation::kCalculation);
  lua_arith(lua, Operator);
  return 1;
}

int destroy_part(lua_State* lua) {
  std::destroy_at(static_cast<Part*>(lua_touserdata(lua, 1)));
  return 0;
}

int next_element(lua_State* lua) {
  const lua_Integer index = luaL_checkinteger(lua, 2) + 1;
  lua_pushinteger(lua, index);
  if (lua_istable(lua, 1)) return lua_rawgeti(lua, 1, index) == LUA_TNIL ? 0 : 2;
  const Part& list = list_argument(lua);
  const bool is_table = list.as_list().form() == Value::Form::kTable;
  if (!is_table && static_cast<uint64_t>(index) >= length_of(list.as_list())) return 0;
  const std::optional<Value> element = list.as_list().element(index);
  push_value(lua, element, list.step);
  return element ? 2 : 0;
}

// The world's lists start at 0, as paths do, and Lua's own at 1.
int each_element(lua_State* lua) {
  const bool is_table =
      lua_istable(lua, 1) || list_argument(lua).as_list().form() == Value::Form::kTable;
  lua_pushcfunction(lua, guarded<next_element>);
  lua_pushvalue(lua, 1);
  lua_pushinteger(lua, is_table ? 0 : -1);
  return 3;
}

// table.unpack, whose own default would leave out element 0.
int unpack(lua_State* lua) {
  if (luaL_testudata(lua, 1, kPartType) != nullptr) {
    const Value& list = list_argument(lua).as_list();
    const lua_Integer start = list.form() == Value::Form::kTable ? 1 : 0;
    const lua_Integer first = luaL_optinteger(lua, 2, start);
    const lua_Integer last = lua_isnoneornil(lua, 3)
                                 ? start + static_cast<lua_Integer>(length_of(list)) - 1
                                 : luaL_checkinteger(lua, 3);
    lua_settop(lua, 1);
    lua_pushinteger(lua, first);
    lua_pushinteger(lua, last);
  }
  return call_original(lua);
}

int next_pair(lua_State* lua) {
  const lua_Integer index = lua_tointeger(lua, lua_upvalueindex(2));
  lua_pushinteger(lua, index + 2);
  lua_replace(lua, lua_upvalueindex(2));
  lua_geti(lua, lua_upvalueindex(1), index + 1);
  lua_geti(lua, lua_upvalueindex(1), index + 2);
  return 2;
}

// Of a game's Lua table, every key and its value, in the order of the keys.
int pairs_of_part(lua_State* lua) {
  const Part& part = first_argument(lua);
  if (part.object.form() != Value::Form::kTable) return each_element(lua);
  lua_newtable(lua);
  lua_Integer index = 0;
  for (const auto& [key, value] : part.object.entries()) {
    push_value(lua, key, part.step);
    lua_rawseti(lua, -2, ++index);
    push_value(lua, value, part.step);
    lua_rawseti(lua, -2, ++index);
  }
  lua_pushinteger(lua, 0);
  lua_pushcclosure(lua, next_pair, 2);
  return 1;
}

// As a bit of a set.
lua_Integer sort_of_entry(lua_State* lua, int index) {
  const int type = luaL_testudata(lua, index, kPartType) != nullptr ? LUA_TTABLE
                   : large_unsigned(lua, index)                     ? LUA_TNUMBER
                                                                    : lua_type(lua, index);
  return lua_Integer{1} << type;
}

// Of the named field whose key and value are on top. Lua's own `n` counts a list's holes too.
bool is_length_of_list(lua_State* lua, lua_Integer length) {
  if (lua_isinteger(lua, -1) == 0) return false;
  const std::string_view name = text_at(lua, -2);
  const lua_Integer value = lua_tointeger(lua, -1);
  if (length == 0) return name == "n" && value == 0;
  if (name == "n") return value >= length;
  return value == length &&
         (name == "count" || name == "size" || name == "len" || name == "length");
}

// Whether `each` gives the named field whose key and value are on top. Beside a list it leaves out
// only what is shown to be no entry: the list's length, and a value of a sort that no element has.
bool is_named_entry(lua_State* lua, lua_Integer length, lua_Integer sorts_of_elements) {
  if (is_length_of_list(lua, length)) return false;
  if (length == 0) return true;
  if ((sort_of_entry(lua, -1) & sorts_of_elements) == 0) return false;
  fail(Cause::kInvalid,
       "this table's field '{}' may or may not be one of its entries; write `ipairs` for its list, "
       "or `pairs` for all",
       printable(text_at(lua, -2)));
}

// Given a table and its last key: those from 1 on in order, and then its other entries.
int next_entry(lua_State* lua) {
  constexpr int kPairs = lua_upvalueindex(1), kLength = lua_upvalueindex(2),
                kNextOther = lua_upvalueindex(3), kSorts = lua_upvalueindex(4);
  lua_settop(lua, 2);
  if (lua_isnil(lua, kNextOther)) {
    if (next_element(lua) != 0) {
      lua_copy(lua, -2, kLength);
      lua_pushinteger(lua, lua_tointeger(lua, kSorts) | sort_of_entry(lua, -1));
      lua_replace(lua, kSorts);
      return 2;
    }
    lua_settop(lua, 1);
    lua_pushnil(lua);
    lua_pushvalue(lua, kPairs);
    lua_pushvalue(lua, 1);
    lua_call(lua, 1, 1);
    lua_replace(lua, kNextOther);
  }
  const lua_Integer length = lua_tointeger(lua, kLength);
  for (;; lua_settop(lua, 2)) {
    for (const int index : {kNextOther, 1, 2}) lua_pushvalue(lua, index);
    lua_call(lua, 2, 2);
    const lua_Integer key = lua_isinteger(lua, -2) != 0 ? lua_tointeger(lua, -2) : 0;
    if (lua_type(lua, -2) == LUA_TSTRING ? is_named_entry(lua, length, lua_tointeger(lua, kSorts))
                                         : key < 1 || key > length)
      return 2;
    lua_copy(lua, -2, 2);
  }
}

// Its upvalue is `pairs`.
int each(lua_State* lua) {
  if (!lua_istable(lua, 1) && list_argument(lua).as_list().form() != Value::Form::kTable)
    return each_element(lua);
  lua_pushvalue(lua, lua_upvalueindex(1));
  lua_pushinteger(lua, 0);
  lua_pushnil(lua);
  lua_pushinteger(lua, 0);
  lua_pushcclosure(lua, guarded<next_entry>, 4);
  lua_pushvalue(lua, 1);
  lua_pushinteger(lua, 0);
  return 3;
}

}  // namespace

void open_world_library(lua_State* lua) {
  constexpr luaL_Reg kMethods[] = {{"__index", guarded<index_part>},
                                   {"__gc", destroy_part},
                                   {"__lt", guarded<order_targets<LUA_OPLT>>},
                                   {"__le", guarded<order_targets<LUA_OPLE>>},
                                   {"__add", guarded<calculate_with_targets<LUA_OPADD>>},
                                   {"__sub", guarded<calculate_with_targets<LUA_OPSUB>>},
                                   {"__mul", guarded<calculate_with_targets<LUA_OPMUL>>},
                                   {"__div", guarded<calculate_with_targets<LUA_OPDIV>>},
                                   {"__len", guarded<length_of_part>},
                                   {"__pairs", guarded<pairs_of_part>},
                                   {"__tostring", guarded<part_as_text>},
                                   {}};
  lua_gc(lua, LUA_GCINC, kCollectorsPause, 0, 0);
  define_type(lua, kPartType, kMethods);
  open_texts(lua);
  open_unsigned_library(lua);
  open_equality(lua, guarded<equals>);
  open_enums(lua);
  open_handles(lua);
  open_own_tables(lua);
  open_steps(lua);
  open_conditions(lua);
  lua_register(lua, kKeyFunction, guarded<as_key>);
  lua_getglobal(lua, "pairs");
  lua_pushcclosure(lua, guarded<each>, 1);
  lua_setglobal(lua, "each");
  // Lua's own would skip element 0 without a word.
  lua_register(lua, "ipairs", guarded<each_element>);
  lua_register(lua, "rawequal", guarded<raw_equal>);
  replace_function(lua, LUA_GNAME, "next", guarded<with_plain_key<1>>);
  replace_function(lua, LUA_GNAME, "rawget", guarded<with_plain_key<2>>);
  replace_function(lua, LUA_GNAME, "rawset", guarded<with_plain_key<3>>);
  replace_function(lua, LUA_GNAME, "tonumber", guarded<to_number>);
  replace_function(lua, LUA_GNAME, "type", guarded<type_of>);
  replace_function(lua, LUA_TABLIBNAME, "unpack", guarded<unpack>);
}

void push_world_value(lua_State* lua, const std::optional<Value>& value) {
  push_value(lua, value, current_step(lua));
}

const Value* object_at(lua_State* lua, int index) {
  return luaL_testudata(lua, index, kPartType) != nullptr ? &current_part(lua, index).object
                                                          : nullptr;
}

bool are_equal(lua_State* lua, int one, int other) {
  if (lua_isnil(lua, one) || lua_isnil(lua, other)) return lua_rawequal(lua, one, other) != 0;
  lua_pushcfunction(lua, guarded<equals>);
  lua_pushvalue(lua, one);
  lua_pushvalue(lua, other);
  lua_call(lua, 2, 1);
  const bool is_equal = lua_toboolean(lua, -1) != 0;
  lua_pop(lua, 1);
  return is_equal;
}

bool is_true(lua_State* lua, int condition) {
  if (luaL_testudata(lua, condition, kPartType) != nullptr &&
      flag_behind(current_part(lua, condition).object) == false) {
    fail(Cause::kInvalid,
         "this points to a bool that is false; write `== true` for that, or `~= nil` for the "
         "pointer");
  }
  refuse_unguarded_zero(lua, condition);
  return lua_toboolean(lua, condition) != 0;
}

void refuse_old_part(lua_State* lua, int argument) {
  const auto* const part = static_cast<Part*>(luaL_testudata(lua, argument, kPartType));
  if (part != nullptr && part->step != current_step(lua)) current_part(lua, argument);
}

size_t refuse_old_keys(lua_State* lua) {
  return visit_kept_keys(lua, [](lua_State* lua) {
    const auto* const part = static_cast<Part*>(luaL_testudata(lua, -1, kPartType));
    if (part == nullptr || part->step == current_step(lua)) return;
    fail(Cause::kInvalid,
         "a table has a part of the world of step {} as a key, which no later step can look up; "
         "use its id or index instead",
         part->step);
  });
}

void push_world_and_step(lua_State* lua, const Value& root, const Sight& sight) {
  const auto step = static_cast<lua_Integer>(sight.record.step.number());
  lua_pushinteger(lua, step);
  lua_setfield(lua, LUA_REGISTRYINDEX, kCurrentStep);
  push_weak_table(lua);
  lua_setfield(lua, LUA_REGISTRYINDEX, kKeysOfThisStep);
  forget_maps(lua);
  push_value(lua, root, step);
  push_step(lua, sight);
}

}  // namespace tickrec::rerun
