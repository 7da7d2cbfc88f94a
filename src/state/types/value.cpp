#include "state/types/value.hpp"

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "base/error.hpp"
#include "base/text.hpp"
#include "state/types/address_namer.hpp"
#include "state/types/fingerprint.hpp"
#include "state/types/path_check.hpp"
#include "state/types/threads.hpp"
#include "state/types/typed_world.hpp"

namespace tickrec::types {
namespace {

constexpr int kDeepestHolders = 16;
// More are seldom of use, and take long to name.
constexpr uint64_t kMostOpaqueBytes = 4096;

const Type kNoRoot{.kind = Kind::kStruct};
const Type kBit{.kind = Kind::kBool, .size = 1};
const Type kLuaValue{.kind = Kind::kLuaState, .size = 8};

bool is_list(const Type& type) {
  return type.is_container() || type.kind == Kind::kArray || type.kind == Kind::kBits;
}

bool starts_with_array_of(const Type& element, const Type& type) {
  if (type.kind == Kind::kArray)
    return type.element == &element || starts_with_array_of(element, *type.element);
  return type.kind == Kind::kStruct && !type.fields.empty() && type.fields.front().offset == 0 &&
         starts_with_array_of(element, *type.fields.front().type);
}

// The compiler's pointer to a vtable is no field of the game's.
bool is_shown(const Field& field) { return !field.name.starts_with("_vptr"); }

std::optional<lua::Value> entry_named(const lua::Reader& reader, lua::Value table,
                                      std::string_view name) {
  if (table.sort != lua::Sort::kTable) return std::nullopt;
  for (const auto& [key, value] : reader.entries(table)) {
    if (key.sort == lua::Sort::kString && reader.text(key) == name) return value;
  }
  return std::nullopt;
}

template <typename Character>
std::string as_utf8(BytesView bytes) {
  std::basic_string<Character> text(bytes.size() / sizeof(Character), 0);
  bytes.copy(reinterpret_cast<char*>(text.data()), bytes.size());
  try {
    return std::filesystem::path(text).string();
  } catch (const std::filesystem::filesystem_error&) {
    return "bytes " + to_hex(bytes);  // It is not Unicode.
  }
}

}  // namespace

struct Value::Shared {
  explicit Shared(const WorldView& view) : world(view) {}

  const AddressNamer& places() { return namer ? *namer : namer.emplace(world); }

  // Whether the block fits a struct whose first member is an array of these.
  bool may_be_a_holder(const Block& block, const Type& element) {
    const auto [sizes, is_new] = holder_sizes.try_emplace(&element);
    if (is_new) {
      for (const auto& [name, type] : world.types().records()) {
        if (starts_with_array_of(element, *type)) sizes->second.push_back(type->size);
      }
    }
    return std::ranges::any_of(sizes->second, [&](uint64_t size) { return block.is_for(size); });
  }

  TypedWorld world;
  std::optional<AddressNamer> namer;
  std::map<const Type*, std::vector<uint64_t>> holder_sizes;
  std::map<std::pair<const Type*, uint64_t>, Type> arrays;  // That pointers start, by their length.
  std::map<std::pair<const Type*, uint64_t>, Type> flexible;  // By declared type and length.
  // Of containers that take a walk, and a word for each element. Many values may be of one.
  std::map<std::pair<uint64_t, const Type*>, Elements> scattered;
};

Value::Value(const WorldView& world, const Type& type, uint64_t address)
    : Value(std::make_shared<Shared>(world), type, address) {}

Value::Value(std::shared_ptr<Shared> shared, const Type& type, uint64_t address)
    : shared_(std::move(shared)), type_(&type), address_(address) {
  for (int i = 0; i < kDeepestHolders && look_inside(); ++i) {
  }
}

// Becomes what it holds, if it is no more than a holder.
bool Value::look_inside() {
  TypedWorld& world = shared_->world;
  const Type& type = *type_;
  std::optional<Run> held;
  if (type.kind == Kind::kOptional) {
    if (elements_of(world, type, address_).count > 0) held = {type.element, address_};
    is_in_optional_ = true;
  } else if (type.kind == Kind::kVariant) {
    if (const Field* alternative = alternative_of(world, type, address_)) {
      held = {alternative->type, address_};
      alternatives_ = mix(alternatives_, alternative - type.fields.data());
    }
  } else if (type.is_pointer() && type.element != nullptr) {
    const uint64_t target = pointer_at(world, type, address_);
    if (type.element->kind == Kind::kLuaState && lua::Reader(world).is_state(target)) {
      type_ = &kLuaValue;
      lua_ = lua::Reader(world).globals(target);
      lua_thread_ = target;
    } else if (form() == Form::kPointer && !type.points_to_array &&
               (type.kind == Kind::kOwner || type.kind == Kind::kShared)) {
      held = type.element->is_polymorphic ? world.object_at(target) : std::nullopt;
      const std::optional<Run> whole = held ? std::nullopt : world.shared_object(type, address_);
      if (whole && std::ranges::count(whole->type->bases, type.element, &Field::type) > 0)
        held = whole;
      if (!held) held = {type.element, target};
      declared_type_ = held->type != type.element ? type.element : nullptr;
      declared_address_ = target;
      holder_ = type.kind;
      is_target_ = true;
    }
  }
  if (!held) return false;
  type_ = held->type;
  address_ = held->address;
  return true;
}

Value Value::root(const WorldView& world) {
  auto shared = std::make_shared<Shared>(world);
  const Type* type = shared->world.root_type();
  const uint64_t address = world.header().root;
  Value root(std::move(shared),
             type != nullptr && type->kind != Kind::kOpaque && address != 0 ? *type : kNoRoot,
             address);
  root.is_root_ = root.is_target_ = true;
  return root;
}

Value Value::part(lua::Value value) const {
  Value made = part(kLuaValue, 0);
  made.lua_ = value;
  return made;
}

// A last `items[]` has the rest of its block. So has `items[1]`, in a block that is larger.
Value Value::member(const Field& field) const {
  const uint64_t first = address_ + field.offset, own_end = address_ + type_->size;
  Value declared = part(*field.type, first);
  declared.is_target_ |= is_target_ && &field == &type_->fields.back();
  const bool is_flexible = &field == flexible_array_of(*type_);
  if (!is_flexible && (!is_target_ || &field != last_array_of_one(*type_))) return declared;
  uint64_t end = first;
  if (const std::optional<Block> block = world().blocks().target_of(address_)) {
    if (is_flexible || !block->is_for(own_end - block->payload) ||
        !is_zeroes(world().bytes(own_end, block->end() - own_end)))
      end = block->end();
  } else if (const elf::Symbol* global = world().program().file().symbol_at(address_)) {
    if (is_flexible) end = global->address + global->size;
  }
  const uint64_t stride = field.type->element->size;
  if (stride == 0 || end < first + field.type->size + stride) return declared;
  if (!is_flexible &&
      (!field.type->name.empty() || shared_->places().is_embedded(address_, type_->size)))
    return declared;  // A std::array, or one with neighbours.
  const uint64_t count = (end - first) / stride;
  Type longer = *field.type;
  longer.size = count * stride;
  Value whole =
      part(shared_->flexible.try_emplace({field.type, count}, longer).first->second, first);
  whole.spare_elements_ = count - field.type->length();
  return whole;
}

Value::Form Value::form() const {
  if (lua_) return lua_->sort == lua::Sort::kTable ? Form::kTable : Form::kScalar;
  if (type_->kind == Kind::kStruct || type_->kind == Kind::kUnion) return Form::kStruct;
  if (is_list(*type_)) return Form::kList;
  if (!type_->is_pointer()) return Form::kScalar;
  TypedWorld& world = shared_->world;
  const uint64_t target = pointer_at(world, *type_, address_);
  const Type* element = type_->element;
  if (element == nullptr) return world.object_at(target) ? Form::kPointer : Form::kScalar;
  const bool can_read = world.has_state(target, element->size) ||
                        (world.program().holds(target) && !world.is_unrecorded(target) &&
                         world.program().file().from(target).size() >= element->size);
  return can_read && element->kind < Kind::kCode && element->size > 0 && !element->is_character
             ? Form::kPointer
             : Form::kScalar;
}

Value Value::first_target() const {
  TypedWorld& world = shared_->world;
  const uint64_t target = pointer_at(world, *type_, address_);
  const Type* element = type_->element;
  const auto led_to = [&](const Type& type, uint64_t address) {
    Value whole = part(type, address);
    if (&type == element) return whole;
    whole.declared_type_ = element;
    whole.declared_address_ = target;
    return whole;
  };
  if (const auto object =
          element == nullptr || element->is_polymorphic ? world.object_at(target) : std::nullopt)
    return led_to(*object->type, object->address);
  const std::optional<Block> block = world.blocks().at(target);
  const std::optional<Run> run = block ? world.contents_of(*block, *element, target) : std::nullopt;
  Value first = led_to(run && !type_->points_to_array ? *run->type : *element, target);
  first.is_target_ = !type_->points_to_array;
  return first;
}

std::optional<Value> Value::member_pointed_to() const {
  const Type* const element = type_->element;
  if (element == nullptr || element->kind != Kind::kStruct || element->is_polymorphic)
    return std::nullopt;
  const Value whole = first_target();
  const auto is_element = [&](const Field& base) { return is_same_type(*base.type, *element); };
  if (is_same_type(*whole.type_, *element) || std::ranges::any_of(whole.type_->bases, is_element))
    return std::nullopt;
  return part(*element, whole.address_);
}

std::optional<Value> Value::base_pointed_to() const {
  if (declared_type_ == nullptr || declared_type_->kind != Kind::kStruct) return std::nullopt;
  const auto is_it = [&](const auto& base) { return is_same_type(*base.type, *declared_type_); };
  const bool is_a_base = declared_type_->is_polymorphic
                             ? !is_same_type(*type_, *declared_type_)
                             : std::ranges::any_of(type_->bases, is_it) ||
                                   std::ranges::any_of(type_->virtual_bases, is_it);
  return is_a_base ? std::optional(part(*declared_type_, declared_address_)) : std::nullopt;
}

std::optional<Value> Value::array_started() const {
  TypedWorld& world = shared_->world;
  const uint64_t target = pointer_at(world, *type_, address_);
  const Type* element = type_->element;
  if (element == nullptr) return std::nullopt;
  if (const auto object = element->is_polymorphic ? world.object_at(target) : std::nullopt;
      object && !is_same_type(*object->type, *element))
    return std::nullopt;
  const auto list_of = [&](uint64_t count) {
    const Type array{.kind = Kind::kArray, .size = count * element->size, .element = element};
    return part(shared_->arrays.try_emplace({element, count}, array).first->second, target);
  };
  // A struct may start with a small number too.
  if (const std::optional<Run> run = world.counted_array(*type_, address_);
      run && (type_->points_to_array || !world.may_be_a_member(*element, target) || leads_first()))
    return list_of(run->count);
  const std::optional<Block> block = world.blocks().at(target);
  if (!block) return std::nullopt;
  const uint64_t count = block->size / element->size;
  if (!type_->points_to_array) {
    const std::optional<Run> run = world.contents_of(*block, *element, target);
    if (!run || run->type != element || count < 2 || !world.holds_several(*block, *element))
      return std::nullopt;
    // It may be a small struct's first member, or one object of a pool. That has another name.
    if ((block->is_for(element->size) || element->is_polymorphic ||
         shared_->may_be_a_holder(*block, *element)) &&
        !leads_first())
      return std::nullopt;
  }
  if (count == 0) return std::nullopt;
  Value list = list_of(count);
  const auto could_end_at = [&](uint64_t length) {
    const uint64_t bytes = length * element->size;
    return length > 0 && block->is_for(bytes) &&
           is_zeroes(world.bytes(target + bytes, element->size));
  };
  while (could_end_at(count - list.spare_elements_ - 1)) ++list.spare_elements_;
  return list;
}

Value Value::target() const {
  std::optional<Value> array = array_started();
  return array ? *std::move(array) : first_target();
}

uint64_t Value::spare_elements() const {
  return form() == Form::kPointer ? target().spare_elements_ : spare_elements_;
}

// As in C, but within its block or its global.
std::optional<uint64_t> Value::elements_in_reach() const {
  if (type_->element == nullptr) return 1;
  TypedWorld& world = shared_->world;
  const uint64_t first = pointer_at(world, *type_, address_);
  if (const std::optional<Block> block = world.blocks().target_of(first))
    return (block->end() - first) / type_->element->size;
  const elf::Symbol* global = world.program().file().symbol_at(first);
  if (global == nullptr || first >= global->address + global->size) return std::nullopt;
  return (global->address + global->size - first) / type_->element->size;
}

bool Value::may_lead_to_more() const {
  if (form() != Form::kPointer || target().form() == Form::kList) return false;
  const std::optional<uint64_t> reach = elements_in_reach();
  return !reach ||
         (*reach > 1 && !shared_->places().is_a_member(pointer_at(shared_->world, *type_, address_),
                                                       *type_->element));
}

const WorldView& Value::world_view() const { return world(); }

bool Value::leads_first() const { return shared_->places().is_first_route(address_); }

bool Value::shares_target() const { return shared_->places().is_equal_route(address_); }

bool Value::is_text() const {
  if (lua_) return lua_->sort == lua::Sort::kString;
  if (!type_->is_pointer()) return type_->is_string() || type_->kind == Kind::kText;
  const uint64_t target = pointer_at(shared_->world, *type_, address_);
  const bool is_to_text = type_->element != nullptr
                              ? type_->element->is_character
                              : shared_->world.program().literal_at(target).has_value();
  return is_to_text && !shared_->world.is_unrecorded(target) && shared_->world.text_at(target);
}

Scalar Value::scalar() const {
  const TypedWorld& world = shared_->world;
  if (bit_) return *bit_;
  if (lua_) return lua::Reader(world).scalar(*lua_);
  const BytesView own = world.bytes(address_, type_->size);
  if (type_->rare_number != RareNumber::kNone) return decode_rare_number(type_->rare_number, own);
  if (type_->is_number()) return decode_number(*type_, own);
  if (type_->is_string()) {
    const BytesView text =
        elements().count > 0 ? world.bytes(elements().first, elements().count) : "";
    return type_->character_bytes == sizeof(char16_t)   ? as_utf8<char16_t>(text)
           : type_->character_bytes == sizeof(char32_t) ? as_utf8<char32_t>(text)
                                                        : std::string(text);
  }
  if (type_->kind == Kind::kText) return std::string(own.substr(0, own.find_last_not_of('\0') + 1));
  if (type_->kind == Kind::kOptional || type_->kind == Kind::kVariant) return {};
  // A pointer to a method starts with its code, and one to a field is its offset.
  if (type_->kind == Kind::kMemberPointer &&
      world.read(address_) == (own.size() > sizeof(uint64_t) ? 0 : UINT64_MAX))
    return {};
  if (!type_->is_pointer() && type_->kind != Kind::kFunction)
    return "bytes " + to_hex(own.substr(0, kMostOpaqueBytes));

  const bool is_function = type_->kind == Kind::kFunction;
  const uint64_t target =
      is_function ? world.read(address_ + kManagerOffset) : pointer_at(world, *type_, address_);
  if (target == 0) return {};
  if (is_function) return "a std::function";
  if (is_text()) return std::string(*world.text_at(target));
  const std::string name = shared_->places().name_of_target(target, type_->element);
  return name.starts_with("0x") ? "&(" + name + ", outside the world)" : "&" + name;
}

int64_t Value::integer() const { return integer_of(*type_, world().bytes(address_, type_->size)); }

std::optional<std::string> Value::wide_text() const {
  const Type* const unit = type_->element;
  const bool is_array = type_->kind == Kind::kArray;
  if ((!is_array && form() != Form::kPointer) || unit == nullptr ||
      (unit->kind != Kind::kInt && unit->kind != Kind::kUint) ||
      (unit->size != sizeof(char16_t) && unit->size != sizeof(char32_t)))
    return std::nullopt;
  const uint64_t first = is_array ? address_ : pointer_at(world(), *type_, address_);
  uint64_t size = 0;
  while ((!is_array || size < type_->size) && !is_zeroes(world().bytes(first + size, unit->size)))
    size += unit->size;
  const BytesView text = world().bytes(first, size);
  return unit->size == sizeof(char16_t) ? as_utf8<char16_t>(text) : as_utf8<char32_t>(text);
}

// Those of the game's own whose types are known, and its threads' variables. All but the constants
// if none is `wanted`.
std::vector<Value::Named> Value::globals(std::optional<std::string_view> wanted) const {
  std::vector<Named> found;
  const TypedWorld& world = shared_->world;
  for (const auto& [name, symbol] : world.program().named_globals()) {
    if (wanted ? name != *wanted : type_->field(name) != nullptr) continue;
    const Catalogue::Global& declared = *world.types().global(*symbol);
    if (wanted || (!declared.is_const && symbol->address >= ingame::kGlobalsAddress))
      found.emplace_back(name, part(*declared.type, symbol->address));
  }
  if (wanted && !found.empty()) return found;
  for (const auto& [name, type, address, frame, key] : all_locals(world)) {
    // Those of the standard library have reserved names.
    if (wanted ? name == *wanted : name.find("__") == std::string::npos && !name.starts_with('_'))
      found.emplace_back(name, part(*type, address));
  }
  return found;
}

// One whose name is taken is like "Unit::hp".
std::vector<Value::Named> Value::fields_of_virtual_bases() const {
  std::vector<Named> named;
  for (const Run& base : shared_->world.virtual_bases_of(*type_, address_)) {
    for (const Field& field : base.type->fields) {
      if (!is_shown(field)) continue;
      const Value member = part(*field.type, base.address + field.offset);
      for (auto& [name, value] :
           field.name.empty() ? member.fields() : std::vector<Named>{{field.name, member}}) {
        const bool is_taken =
            type_->field(name) != nullptr || std::ranges::count(named, name, &Named::first) > 0;
        named.emplace_back(is_taken ? field.declarer + "::" + name : name, std::move(value));
      }
    }
  }
  return named;
}

template <typename Test>
std::optional<Value> Value::inherited_entry(const Test& is_wanted) const {
  const lua::Reader reader(shared_->world);
  std::optional<lua::Value> table = lua_;
  for (int i = 0; i < kDeepestHolders && table && table->sort == lua::Sort::kTable; ++i) {
    for (const auto& [key, value] : reader.entries(*table)) {
      if (is_wanted(key)) return part(value);
    }
    table = entry_named(reader, reader.metatable(*table), "__index");
  }
  return std::nullopt;
}

bool Value::has_metamethod(std::string_view name) const {
  const lua::Reader reader(shared_->world);
  std::optional<lua::Value> table = lua_;
  for (int i = 0; i < kDeepestHolders && table && table->sort == lua::Sort::kTable; ++i) {
    const lua::Value metatable = reader.metatable(*table);
    if (const auto method = entry_named(reader, metatable, name); method && method->is_function())
      return true;
    table = name == "__index" ? entry_named(reader, metatable, name) : std::nullopt;
  }
  return false;
}

std::optional<Value> Value::look_up(const std::function<bool(const Value& key)>& is_wanted) const {
  return inherited_entry([&](lua::Value key) { return is_wanted(part(key)); });
}

std::optional<Value> Value::field(std::string_view name) const {
  if (form() == Form::kPointer) {
    const std::optional<Value> member = member_pointed_to();
    if (auto declared = member ? member->field(name) : std::nullopt) return declared;
    return first_target().field(name);
  }
  if (form() == Form::kTable) {
    const lua::Reader reader(shared_->world);
    return inherited_entry(
        [&](lua::Value key) { return key.sort == lua::Sort::kString && reader.text(key) == name; });
  }
  if (auto own = own_field(name)) return own;
  // Two bases may have the name, so that it means nothing in the whole object.
  if (const std::optional<Value> base = base_pointed_to()) {
    if (auto inherited = base->own_field(name)) return inherited;
  }
  if (std::optional<Value> found = global(name)) {
    if (world().is_unrecorded(found->address_)) {
      fail(Cause::kInvalid,
           "{} is not recorded: an OWN_MEMORY engine's world is only what it saves. Describe that "
           "with a `schema`, or read the global with `tickrec log` or `tickrec debug`",
           printable(name));
    }
    return found;
  }
  const size_t colons = name.rfind("::");
  const std::optional<Value> named_class =
      colons != name.npos ? as_class(name.substr(0, colons)) : std::nullopt;
  return named_class ? named_class->own_field(name.substr(colons + 2)) : std::nullopt;
}

std::optional<Value> Value::global(std::string_view name) const {
  const std::vector<Named> found = is_root_ ? globals(name) : std::vector<Named>();
  return found.empty() ? std::nullopt : std::optional(found.front().second);
}

// A class's members come after those of its bases, which they hide.
std::optional<Value> Value::own_field(std::string_view name) const {
  if (const Field* const named = type_->field(name)) return member(*named);
  for (const Field& field : type_->fields | std::views::reverse) {
    if (auto inner = field.name.empty() ? member(field).field(name) : std::nullopt) return inner;
  }
  for (const auto& [its_name, value] : fields_of_virtual_bases()) {
    if (its_name == name) return value;
  }
  return std::nullopt;
}

std::optional<Value> Value::as_class(std::string_view name) const {
  if (type_->name == name) return *this;
  if (auto base = base_pointed_to(); base && base->type_->name == name) return base;
  for (const Field& base : type_->bases) {
    if (base.type->name == name) return part(*base.type, address_ + base.offset);
  }
  for (const Run& base : world().virtual_bases_of(*type_, address_)) {
    if (base.type->name == name) return part(*base.type, base.address);
  }
  return std::nullopt;
}

std::vector<std::pair<Value, Value>> Value::entries() const {
  const lua::Reader reader(shared_->world);
  std::vector<lua::Entry> entries = reader.entries(*lua_);
  std::ranges::sort(entries, {}, [&](const lua::Entry& entry) {
    const bool is_name = entry.key.sort == lua::Sort::kString;
    return std::tuple(entry.key.sort, is_name ? reader.text(entry.key) : "",
                      is_name ? 0 : static_cast<int64_t>(entry.key.bits));
  });
  std::vector<std::pair<Value, Value>> pairs;
  pairs.reserve(entries.size());
  for (const auto& [key, value] : entries) pairs.emplace_back(part(key), part(value));
  return pairs;
}

std::vector<Value::Named> Value::fields() const {
  std::vector<Named> named;
  if (form() == Form::kTable) {
    for (const auto& [key, value] : entries()) {
      const std::string shown =
          key.lua_->sort > lua::Sort::kString
              ? fmt::format("{} {}", key.form() == Form::kTable ? "table" : key.text(),
                            named.size() + 1)
              : key.text();
      named.emplace_back(key.is_text() ? std::get<std::string>(key.scalar()) : '[' + shown + ']',
                         value);
    }
    return named;
  }
  for (const Field& field : type_->fields) {
    const Value member = this->member(field);
    if (field.name.empty()) {
      std::ranges::move(member.fields(), std::back_inserter(named));
    } else if (is_shown(field)) {
      named.emplace_back(field.name, member);
    }
  }
  std::ranges::move(fields_of_virtual_bases(), std::back_inserter(named));
  if (is_root_) std::ranges::move(globals(std::nullopt), std::back_inserter(named));
  return named;
}

std::vector<Value::Named> Value::hidden_parts() const {
  std::vector<Named> named;
  if (!lua_ || !lua_->is_object()) return named;
  const lua::Reader reader(shared_->world);
  const auto add = [&](std::string_view name, lua::Value value) {
    if (value.sort != lua::Sort::kNil) named.emplace_back(fmt::format("({})", name), part(value));
  };
  if (lua_thread_ != 0) add("registry", reader.registry(lua_thread_));
  if (lua_->sort == lua::Sort::kTable || lua_->sort == lua::Sort::kUserdata)
    add("metatable", reader.metatable(*lua_));
  if (lua_->sort == lua::Sort::kThread) {
    for (const lua::Frame& frame : reader.frames(*lua_)) {
      add("function", frame.function);
      for (const auto* held : {&frame.locals, &frame.varargs, &frame.temporaries}) {
        for (const lua::Variable& local : *held) add("local " + local.name, local.value);
      }
    }
  } else if (lua_->sort != lua::Sort::kTable) {
    for (const lua::Variable& local : reader.upvalues(*lua_)) {
      if (local.name != "_ENV") add("local " + local.name, local.value);
    }
  }
  return named;
}

const Elements& Value::elements() const {
  if (elements_) return *elements_;
  const std::pair place(address_, type_);
  if (const auto known = shared_->scattered.find(place); known != shared_->scattered.end())
    return known->second;
  Elements found = elements_of(shared_->world, *type_, address_);
  if (!found.scattered.empty()) return shared_->scattered[place] = std::move(found);
  return *(elements_ = std::make_shared<Elements>(std::move(found)));
}

TypedWorld& Value::world() const { return shared_->world; }

void Value::forget_step() const {
  shared_->scattered.clear();
  shared_->namer.reset();
  shared_->world.blocks() = HeapBlocks(shared_->world);
}

uint64_t Value::size() const {
  if (form() == Form::kPointer) return target().form() == Form::kList ? target().size() : 1;
  if (form() != Form::kTable) return is_list(*type_) ? elements().count : 0;
  std::vector<uint64_t> indexes;
  for (const lua::Entry& entry : lua::Reader(shared_->world).entries(*lua_)) {
    if (entry.key.sort == lua::Sort::kInteger && static_cast<int64_t>(entry.key.bits) > 0)
      indexes.push_back(entry.key.bits);
  }
  std::ranges::sort(indexes);
  uint64_t length = 0;
  while (length < indexes.size() && indexes[length] == length + 1) ++length;
  return length;
}

std::optional<Value> Value::element(uint64_t index) const {
  TypedWorld& world = shared_->world;
  if (form() == Form::kTable) {
    return inherited_entry(
        [&](lua::Value key) { return key == lua::Value{lua::Sort::kInteger, index}; });
  }
  if (form() == Form::kPointer) {
    if (const Value whole = target(); whole.form() == Form::kList || index == 0)
      return whole.form() == Form::kList ? whole.element(index) : whole;
    if (index >= elements_in_reach().value_or(0)) return std::nullopt;
    return part(*type_->element,
                pointer_at(world, *type_, address_) + index * type_->element->size);
  }
  if (index >= size()) return std::nullopt;
  if (type_->kind != Kind::kBits) return part(*type_->element, elements().address(index));
  Value bit = part(kBit, elements().first + index / 8);
  bit.bit_ = (world.read<uint8_t>(bit.address_) >> index % 8 & 1) != 0;
  return bit;
}

void Value::check_path(std::string_view path) const {
  if (!lua_)
    check_fields(shared_->world.program(), *type_, is_root_, parse_path(path, EveryIndex::kAllowed),
                 path);
}

std::optional<Value> Value::find(std::string_view path) const {
  const std::vector<PathPart> parts = parse_path(path);
  check_path(path);
  std::optional<Value> value = *this;
  for (const PathPart& part : parts) {
    value = part.is_index() ? value->element(part.index) : value->field(part.name);
    if (!value) break;
  }
  return value;
}

}  // namespace tickrec::types
