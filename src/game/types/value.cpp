#include "game/types/value.hpp"

#include <fmt/ranges.h>

#include <charconv>

#include "base/error.hpp"
#include "base/text.hpp"
#include "game/types/locator.hpp"
#include "game/types/number.hpp"

namespace tickrec::types {
namespace {

constexpr int kDeepestNullables = 16;

// One `.name` or `[index]` of a path.
using PathPart = std::variant<std::string_view, uint64_t>;

std::vector<PathPart> parse_path(std::string_view path) {
  const auto malformed = [path] {
    fail(Cause::kInvalid, "'{}' is not a path; one looks like enemies[412].health",
         printable(path));
  };
  std::vector<PathPart> parts;
  for (std::string_view rest = path; !rest.empty();) {
    if (rest.front() == '[') {
      uint64_t index = 0;
      const auto [end, error] = std::from_chars(rest.data() + 1, rest.end(), index);
      if (error != std::errc() || end == rest.end() || *end != ']') malformed();
      parts.emplace_back(index);
      rest = {end + 1, rest.end()};
      continue;
    }
    if (parts.empty() == (rest.front() == '.')) malformed();
    if (!parts.empty()) rest.remove_prefix(1);
    const std::string_view name = rest.substr(0, rest.find_first_of(".[]"));
    if (name.empty()) malformed();
    parts.emplace_back(name);
    rest.remove_prefix(name.size());
  }
  return parts;
}

bool is_list(const Type& type) {
  return (type.embeds_elements() || type.owns_elements()) && !type.is_nullable() &&
         type.kind != TICKREC_TYPE_STRING;
}

// A path is checked against the schema alone, so that a typing mistake is an error at every step.
void check_path(const Type& root, const std::vector<PathPart>& parts, std::string_view path) {
  const Type* type = &root;
  for (const PathPart& part : parts) {
    for (int i = 0; i < kDeepestNullables && type->is_nullable(); ++i) type = type->element;
    if (const auto* index = std::get_if<uint64_t>(&part)) {
      if (!is_list(*type)) {
        fail(Cause::kInvalid, "in '{}', [{}] follows something that is not a list", printable(path),
             *index);
      }
      type = type->element;
      continue;
    }
    const auto name = std::get<std::string_view>(part);
    const Field* field = type->field(name);
    if (field == nullptr) {
      std::vector<std::string> names;
      names.reserve(type->fields.size());
      for (const Field& other : type->fields) names.push_back(printable(other.name));
      fail(Cause::kInvalid, "in '{}', there is no field '{}'; {}", printable(path), printable(name),
           is_list(*type)  ? "what comes before it is a list, which needs an index"
           : names.empty() ? "what comes before it has no described fields"
                           : fmt::format("there are: {}", fmt::join(names, ", ")));
    }
    type = field->type;
  }
}

Scalar pointer_to(const WorldView& world, uint64_t address, const Type* target) {
  if (address == 0) return {};
  if (const auto literal = world.program().literal_at(address)) return std::string(*literal);
  const Locator locator(world);
  const std::optional<std::string> path = locator.path_of_target(address, target);
  const std::string name = path ? *path : locator.locate(address).name;
  return name.starts_with("0x") ? "&(" + name + ", outside the world)" : "&" + name;
}

}  // namespace

Value::Value(const WorldView& world, const Type& type, uint64_t address)
    : world_(world), type_(&type), address_(address) {
  for (int i = 0; i < kDeepestNullables && type_->is_nullable(); ++i) {
    const Elements held = elements_of(world_, *type_, address_);
    if (held.count == 0) break;
    type_ = type_->element;
    address_ = held.first;
  }
}

Value Value::root(const WorldView& world) {
  return {world, world.program().root(), world.header().root};
}

Value::Form Value::form() const {
  if (type_->kind == TICKREC_TYPE_STRUCT) return Form::kStruct;
  return is_list(*type_) ? Form::kList : Form::kScalar;
}

Scalar Value::scalar() const {
  const BytesView own = world_.bytes(address_, type_->size);
  if (type_->is_number()) return decode_number(*type_, own);
  switch (type_->kind) {
    case TICKREC_TYPE_TEXT:
      return std::string(own.substr(0, own.find_last_not_of('\0') + 1));
    case TICKREC_TYPE_STRING:
      return std::string(world_.bytes(elements().first, elements().count));
    case TICKREC_TYPE_POINTER:
      return pointer_to(world_, world_.read(address_), type_->element);
    case TICKREC_TYPE_OPAQUE:
      return "bytes " + to_hex(own);
    default:
      return {};
  }
}

std::optional<Value> Value::field(std::string_view name) const {
  const Field* found = type_->field(name);
  if (found == nullptr) return std::nullopt;
  return Value(world_, *found->type, address_ + found->offset);
}

const Elements& Value::elements() const {
  if (!elements_) elements_ = elements_of(world_, *type_, address_);
  return *elements_;
}

uint64_t Value::size() const { return is_list(*type_) ? elements().count : 0; }

std::optional<Value> Value::element(uint64_t index) const {
  if (index >= size()) return std::nullopt;
  return Value(world_, *type_->element, elements().address(index));
}

std::optional<Value> Value::find(std::string_view path) const {
  const std::vector<PathPart> parts = parse_path(path);
  check_path(*type_, parts, path);
  std::optional<Value> value = *this;
  for (const PathPart& part : parts) {
    const auto* index = std::get_if<uint64_t>(&part);
    value =
        index != nullptr ? value->element(*index) : value->field(std::get<std::string_view>(part));
    if (!value) break;
  }
  return value;
}

}  // namespace tickrec::types
