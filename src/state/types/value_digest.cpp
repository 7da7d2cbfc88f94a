#include <bit>
#include <map>

#include "base/error.hpp"
#include "state/types/fingerprint.hpp"
#include "state/types/typed_world.hpp"
#include "state/types/value.hpp"

namespace tickrec::types {
namespace {

// Numbers and nothing else, in all its bytes.
bool is_flat(const Type& type) {
  if (type.kind == Kind::kArray) return is_flat(*type.element);
  uint64_t bytes = 0;
  for (const Field& field : type.fields) bytes += is_flat(*field.type) ? field.type->size : 0;
  return type.kind == Kind::kStruct ? bytes == type.size : type.is_number() && type.bit_count == 0;
}

}  // namespace

// It keeps a stack of its own, since a chain may have any number of links.
class Value::Digester {
 public:
  Digester(Views views, Pointers pointers) : views_(views), pointers_(pointers) {}

  uint64_t of(const Value& whole) {
    add(whole);
    while (!pending_.empty()) {
      auto [value, index, is_own] = std::move(pending_.back());
      pending_.pop_back();
      is_own_ = is_own;
      try {
        index ? add_element(value, *index) : add(value);
      } catch (const Error& error) {
        // A union's other members, or an object that has been destroyed, need make no sense.
        if (error.cause() != Cause::kDamaged) throw;
        add_bytes("damaged");
      }
    }
    return digest_;
  }

 private:
  struct Pending {
    Value value;
    std::optional<uint64_t> index;  // For a list, from that index on.
    bool is_own;
  };

  void add_number(uint64_t number) { digest_ = mix(digest_, number); }
  void add_bytes(BytesView bytes) { add_number(std::hash<BytesView>()(bytes)); }
  void add_later(Value value) { pending_.push_back({std::move(value), std::nullopt, is_own_}); }

  void add(const Value& value) {
    add_number(value.alternatives_);
    const Form form = value.form();
    if (form == Form::kPointer) {
      const bool is_shared =
          is_own_ && pointers_ == Pointers::kByAddressToo && value.shares_target();
      if (is_shared) add_number(pointer_at(value.world(), value.type(), value.address()));
      if (is_shared || value.leads_first())
        return pending_.push_back({value.target(), std::nullopt, false});
    }
    if (only_points(value)) return add_place_of(value);
    if (form == Form::kScalar || form == Form::kPointer) return add_scalar(value);
    add_bytes(value.type().name);
    if (value.type().is_polymorphic) add_number(value.world().read(value.address()));
    if (!value.is_root_ && form != Form::kList && is_flat(value.type()))
      return add_bytes(value.world().bytes(value.address(), value.type().size));
    // By their turn, so that it matters which one is met again, and not where that lies.
    const auto [met, is_new] = met_.try_emplace({value.address(), &value.type()}, met_.size());
    if (!is_new) return add_number(met->second);
    if (form == Form::kList) return add_list(value);
    if (form == Form::kTable) return add_table(value);
    for (Named& field : value.fields()) add_later(std::move(field.second));
  }

  bool only_points(const Value& value) const {
    const Kind kind = value.type().kind;
    if (views_ == Views::kByContents || (kind != Kind::kSpan && kind != Kind::kStringView))
      return false;
    return value.world().program().file().symbol_at(value.elements().first) != nullptr;
  }

  void add_place_of(const Value& view) {
    add_number(view.elements().count);
    add_number(view.elements().first);
  }

  void add_list(const Value& list) {
    const Elements& elements = list.elements();
    add_number(elements.count);
    if (elements.count == 0) return;
    if (list.type().kind != Kind::kBits && elements.scattered.empty() &&
        is_flat(*list.type().element))
      return add_bytes(list.world().bytes(elements.first, elements.count * elements.stride));
    pending_.push_back({list, 0, is_own_});
  }

  void add_element(const Value& list, uint64_t index) {
    if (index + 1 < list.size()) pending_.push_back({list, index + 1, is_own_});
    add(list.element(index).value());
  }

  void add_table(const Value& table) {
    add_number(lua::Reader(table.world()).metatable(*table.lua_).bits);
    const auto entries = table.entries();
    add_number(entries.size());
    for (const auto& [key, value] : entries) add_later(key), add_later(value);
  }

  void add_scalar(const Value& value) {
    const Scalar scalar = value.scalar();
    add_number(scalar.index());
    if (const double* const real = std::get_if<double>(&scalar)) {
      add_number(std::bit_cast<uint64_t>(*real));
    } else {
      add_number(std::hash<Scalar>()(scalar));
    }
    if (value.lua_) return add_lua_object(value.world(), *value.lua_);
    if (pointers_ == Pointers::kByAddressToo && value.type().is_pointer() && !value.is_text())
      add_number(pointer_at(value.world(), value.type(), value.address()));
    if (value.type().kind == Kind::kOpaque)
      add_bytes(value.world().bytes(value.address(), value.type().size));
    if (value.type().points_to_const && value.type().element == nullptr) add_untyped_target(value);
    if (value.type().kind == Kind::kFunction && !std::holds_alternative<std::monostate>(scalar))
      add_function(value);
  }

  void add_untyped_target(const Value& pointer) {
    TypedWorld& world = pointer.world();
    if (const auto block = world.blocks().at(pointer_at(world, pointer.type(), pointer.address())))
      add_bytes(world.bytes(block->payload, block->size));
  }

  void add_function(const Value& function) {
    TypedWorld& world = function.world();
    add_number(world.read(function.address() + kInvokerOffset));
    if (const std::optional<Run> callable = world.callable_in(function.address()))
      add_later(function.part(*callable->type, callable->address));
  }

  // A function's upvalues are left out: most are its script's variables, and one is all the
  // globals.
  void add_lua_object(const WorldView& world, lua::Value object) {
    const lua::Reader reader(world);
    if (object.sort == lua::Sort::kFunction) add_number(reader.code_hash(object));
    if (object.sort == lua::Sort::kCClosure) add_number(reader.c_function(object));
    if (object.sort == lua::Sort::kCFunction || object.sort == lua::Sort::kLightUserdata)
      add_number(object.bits);
    if (object.sort == lua::Sort::kUserdata) {
      const auto [address, size] = reader.memory(object);
      add_bytes(world.bytes(address, size));
      add_number(reader.metatable(object).bits);
    }
    if (object.sort != lua::Sort::kThread) return;
    for (const lua::Frame& frame : reader.frames(object)) {
      add_number(frame.position);
      add_number(std::hash<Scalar>()(reader.scalar(frame.function)));
      for (const auto& held : {frame.locals, frame.varargs, frame.temporaries}) {
        for (const lua::Variable& variable : held)
          add_number(std::hash<Scalar>()(reader.scalar(variable.value)));
      }
    }
  }

  const Views views_;
  const Pointers pointers_;
  uint64_t digest_ = 0;
  std::vector<Pending> pending_;
  bool is_own_ = true;  // No plain pointer has been followed on the way here.
  std::map<std::pair<uint64_t, const Type*>, uint64_t> met_;
};

uint64_t Value::digest(Views views, Pointers pointers) const {
  return Digester(views, pointers).of(*this);
}

}  // namespace tickrec::types
