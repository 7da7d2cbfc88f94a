#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/json.hpp"
#include "state/types/elements.hpp"
#include "state/types/lua_state.hpp"
#include "state/types/number.hpp"

namespace tickrec::types {

class TypedWorld;

// A named part of a world. It reads the world when asked, and is valid until the game next runs.
// An optional, a variant or a smart pointer that holds something stands for what it holds, an
// object is of its own class, and a Lua state is its table of globals.
class Value {
 public:
  enum class Form : uint8_t {
    kScalar,
    kStruct,
    kList,
    kPointer,  // To a value of a known type. Its parts are that value's.
    kTable,    // Of Lua's. It has both fields and elements, which start at 1.
  };
  using Named = std::pair<std::string, Value>;

  Value(const WorldView& world, const Type& type, uint64_t address);
  // The state that the game's callbacks get. Its globals are fields of this too.
  static Value root(const WorldView& world);

  Form form() const;
  const Type& type() const { return *type_; }
  uint64_t address() const { return lua_ ? lua_->bits : address_; }
  bool is_root() const { return is_root_; }
  // Whether it is what a variant holds.
  bool is_alternative() const { return alternatives_ != 0; }
  bool is_in_optional() const { return is_in_optional_; }
  const WorldView& world_view() const;

  // The kind of the smart pointer that it is the target of and stands for, or else kOpaque.
  Kind holder() const { return holder_; }

  // For kScalar and kPointer.
  Scalar scalar() const;
  // For an enum, or any other number but a float.
  int64_t integer() const;
  // For an array of 16-bit or 32-bit integers, or a pointer to one: those before the first zero,
  // read as UTF-16 or UTF-32. Nothing for any other value.
  std::optional<std::string> wide_text() const;
  // For kPointer. If it starts an array, that is a list of as many as its block has room for.
  Value target() const;
  // For kPointer: the one value that is there, which may be the first of an array.
  Value first_target() const;
  // For kPointer: what it is declared to point to, if first_target() is a larger struct that only
  // starts with such a member. That member's fields hide the larger one's.
  std::optional<Value> member_pointed_to() const;
  // For kPointer: whether its target has no path but by way of this pointer, or none shorter.
  bool leads_first() const;
  // For kPointer: whether nothing but plain pointers, such as this one, holds its target.
  bool shares_target() const;

  // If a pointer to one of its base classes has led to it: that part of it, whose members are those
  // that the game reads through the pointer.
  std::optional<Value> base_pointed_to() const;

  // A name such as "Unit::hp" means what `hp` does in that class, which is its own or a base.
  // Throws kInvalid for a global that no recording has.
  std::optional<Value> field(std::string_view name) const;
  // For the root. It may be one that is not recorded, and then reads as the file starts it.
  std::optional<Value> global(std::string_view name) const;
  // For kStruct and kTable. A key that is no string is written like "[3]".
  std::vector<Named> fields() const;
  // For kTable: its keys and values, in the order of the keys.
  std::vector<std::pair<Value, Value>> entries() const;
  // What a Lua value holds that no path names: upvalues, a coroutine's locals, a metatable, and the
  // registry.
  std::vector<Named> hidden_parts() const;
  // For kList, whose indexes start at 0, and for kTable. A map's elements have `first` and
  // `second`.
  uint64_t size() const;
  std::optional<Value> element(uint64_t index) const;
  // Of an array that a plain pointer starts: how many of its last elements, which are zeros, may be
  // only what its block was rounded up by. Of a flexible array, which has as many as its block has
  // room for: all but the declared ones.
  uint64_t spare_elements() const;
  // For kPointer: whether its size() of 1 is only a guess, since more elements may follow.
  bool may_lead_to_more() const;
  // For kTable: the value of a key, as the script reads it. An object inherits from its
  // metatable's __index.
  std::optional<Value> look_up(const std::function<bool(const Value& key)>& is_wanted) const;
  // For kTable: whether it, or a table that it inherits from, has a function for such as "__index".
  bool has_metamethod(std::string_view name) const;
  bool is_luas_globals() const { return lua_thread_ != 0; }

  // Such as "enemies[412].shield_steps"; empty for this value. Throws kInvalid if the path is
  // malformed or names no field, with the fields that there are. Returns nothing if the path is
  // right but the world has no such element at this step.
  std::optional<Value> find(std::string_view path) const;
  // Throws as find() does, but allows "[]" for any index.
  void check_path(std::string_view path) const;

  // Both stop after about `most_values` scalars, and show how much they left out.
  std::string text(uint64_t most_values = 64) const;  // One line, safe for a terminal.
  Json json(uint64_t most_values = 10'000) const;
  // Whether text() puts it in quotes.
  bool is_text() const;
  // Of all that text() would show if it left nothing out, and of what it cannot show: an object's
  // class, a variant's alternative and a function's code. Only for comparing one build's values.
  enum class Views : uint8_t { kByContents, kByPlace };  // Spans and string_views of globals.
  // Another object may come to have the path of a pointer's last target. With kByAddressToo, a
  // target that one of its own pointers shares counts as its part, whichever route names that.
  enum class Pointers : uint8_t { kByPath, kByAddressToo };
  uint64_t digest(Views views = Views::kByContents, Pointers pointers = Pointers::kByPath) const;

  // Frees what it and its relatives have remembered of this step. They can still be read.
  void forget_step() const;

 private:
  struct Shared;
  class Digester;

  Value(std::shared_ptr<Shared> shared, const Type& type, uint64_t address);
  Value part(const Type& type, uint64_t address) const { return {shared_, type, address}; }
  Value part(lua::Value value) const;
  Value member(const Field& field) const;
  std::optional<Value> own_field(std::string_view name) const;
  std::optional<Value> as_class(std::string_view name) const;
  bool look_inside();
  std::optional<Value> array_started() const;
  std::optional<uint64_t> elements_in_reach() const;
  template <typename Test>
  std::optional<Value> inherited_entry(const Test& is_wanted) const;
  std::vector<Named> fields_of_virtual_bases() const;
  TypedWorld& world() const;
  const Elements& elements() const;
  std::vector<Named> globals(std::optional<std::string_view> wanted) const;

  std::shared_ptr<Shared> shared_;  // Among all the values that one has led to.
  const Type* type_;
  uint64_t address_;
  std::optional<lua::Value> lua_;
  uint64_t lua_thread_ = 0;  // If it stands for that.
  std::optional<bool> bit_;  // Of a vector<bool>.
  bool is_root_ = false;
  bool is_in_optional_ = false;
  bool is_target_ = false;  // Of a pointer, so that the rest of its block may be its own.
  Kind holder_ = Kind::kOpaque;
  const Type* declared_type_ = nullptr;  // Of the pointer that has led to it, if that is another.
  uint64_t declared_address_ = 0;
  uint64_t spare_elements_ = 0;
  uint64_t alternatives_ = 0;  // A digest of those of the variants that it stands for.
  mutable std::shared_ptr<const Elements> elements_;  // Only if they lie side by side.
};

}  // namespace tickrec::types
