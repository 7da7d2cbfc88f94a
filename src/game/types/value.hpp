#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/json.hpp"
#include "game/types/elements.hpp"

namespace tickrec::types {

// A value without parts. It is std::monostate for an empty optional or unique_ptr. An enum is its
// name if it has one, and a pointer is the name of what it points to.
using Scalar = std::variant<std::monostate, bool, int64_t, uint64_t, double, std::string>;

// A named part of a world. It reads the world when asked, and is valid until the game next runs.
// An optional or unique_ptr that holds something stands for what it holds.
class Value {
 public:
  enum class Form : uint8_t { kScalar, kStruct, kList };

  Value(const WorldView& world, const Type& type, uint64_t address);
  static Value root(const WorldView& world);

  Form form() const;
  const Type& type() const { return *type_; }
  uint64_t address() const { return address_; }

  // For kScalar.
  Scalar scalar() const;
  // For kStruct. type().fields has the names.
  std::optional<Value> field(std::string_view name) const;
  // For kList. Indexes start at 0; a map's elements have fields `first` and `second`.
  uint64_t size() const;
  std::optional<Value> element(uint64_t index) const;

  // Such as "enemies[412].shield_steps"; empty for this value. Throws kInvalid if the path is
  // malformed or names no field, with the fields that there are. Returns nothing if the path is
  // right but the world has no such element at this step.
  std::optional<Value> find(std::string_view path) const;

  // Both stop after about `most_values` scalars, and show how much they left out.
  std::string text(uint64_t most_values = 64) const;  // One line, safe for a terminal.
  Json json(uint64_t most_values = 10'000) const;

 private:
  const Elements& elements() const;

  WorldView world_;
  const Type* type_;
  uint64_t address_;
  mutable std::optional<Elements> elements_;
};

}  // namespace tickrec::types
