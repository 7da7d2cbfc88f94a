#include "state/types/path_check.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "base/text.hpp"

namespace tickrec::types {
namespace {

// The types that a value could turn out to have.
class Possible {
 public:
  explicit Possible(const Catalogue& types) : types_(types) {}

  void add(const Type* type) {
    if (type == nullptr || type->kind == Kind::kLuaState) {
      is_anything = true;
      return;
    }
    if (std::ranges::count(all, type) > 0) return;
    all.push_back(type);
    if (type->kind == Kind::kOptional || type->is_pointer()) add(type->element);
    for (const Field& field : type->fields) {
      if (field.name.empty() || type->kind == Kind::kVariant) add(field.type);
    }
    for (const VirtualBase& base : type->virtual_bases) add(base.type);
    if (type->is_pointer() && type->element != nullptr) add_extensions(type->element);
  }

  // Its derived classes, and the structs that start with it.
  void add_extensions(const Type* base) {
    for (const auto& [name, other] : types_.records()) {
      if (std::ranges::count(other->bases, base, &Field::type) > 0 ||
          std::ranges::count(other->virtual_bases, base, &VirtualBase::type) > 0 ||
          (other->kind == Kind::kStruct && !other->fields.empty() &&
           other->fields.front().type == base)) {
        add(other);
      }
    }
  }

  std::vector<const Type*> all;
  bool is_anything = false;

 private:
  const Catalogue& types_;
};

bool is_list(const Type* type) {
  return type->is_container() || type->kind == Kind::kArray || type->kind == Kind::kBits;
}

// As in "Unit::hp".
bool is_qualified_name_of(const Field& field, const Type& type, std::string_view name) {
  const size_t colons = name.rfind("::");
  return colons != name.npos && name.substr(colons + 2) == field.name &&
         (name.substr(0, colons) == field.declarer || name.substr(0, colons) == type.name);
}

}  // namespace

void check_fields(const Program& program, const Type& start, bool is_root,
                  const std::vector<PathPart>& parts, std::string_view path) {
  static const Type kBit{.kind = Kind::kBool, .size = 1};
  std::optional<Possible> possible(program.types());
  possible->add(&start);
  // An object's neighbour in a list may be of another class.
  for (const Field& base : start.bases) {
    if (base.type->is_polymorphic) possible->add_extensions(base.type);
  }
  if (start.is_polymorphic) possible->add_extensions(&start);
  for (const PathPart& part : parts) {
    if (possible->is_anything) return;
    const std::vector<const Type*> types = std::move(possible->all);
    possible.emplace(program.types());
    std::vector<std::string> names;
    const auto offer = [&](const std::string& name, const Type* type) {
      if (name == part.name) possible->add(type);
      if (!name.empty() && !name.starts_with("_vptr") &&
          std::ranges::count(names, printable(name)) == 0)
        names.push_back(printable(name));
    };
    for (const Type* type : types) {
      if (part.is_index() &&
          (is_list(type) || type->kind == Kind::kPointer || type->points_to_array))
        possible->add(type->kind == Kind::kBits ? &kBit : type->element);
      if (part.is_index() || type->kind == Kind::kVariant) continue;
      for (const Field& field : type->fields) {
        offer(field.name, field.type);
        if (is_qualified_name_of(field, *type, part.name)) possible->add(field.type);
      }
    }
    if (is_root && &part == parts.data() && !part.is_index()) {
      for (const auto& [name, symbol] : program.named_globals()) {
        if (name == part.name || symbol->address >= ingame::kGlobalsAddress)
          offer(name, program.types().global(*symbol)->type);
      }
      // A thread's variable is there only in the steps in which its function waits.
      if (possible->all.empty() && program.threads() != nullptr &&
          (part.name.find("::") != std::string_view::npos || part.name.starts_with("(thread")))
        return;
    }
    if (possible->is_anything || !possible->all.empty()) continue;
    if (part.is_index())
      fail(Cause::kInvalid, "in '{}', an index follows something that is not a list",
           printable(path));
    fail(Cause::kInvalid, "in '{}', there is no field '{}'; {}", printable(path),
         printable(part.name),
         std::ranges::any_of(types, is_list)
             ? "what comes before it is a list, which needs an index"
         : names.empty() ? "what comes before it has no known fields"
                         : fmt::format("there are: {}", fmt::join(names, ", ")));
  }
}

}  // namespace tickrec::types
