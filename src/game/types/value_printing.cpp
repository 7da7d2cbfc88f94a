#include <fmt/ranges.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/text.hpp"
#include "game/types/value.hpp"

namespace tickrec::types {
namespace {

constexpr size_t kLongestText = 200;

bool is_too_deep(uint64_t budget, int depth) { return depth > (budget == 0 ? 4 : 32); }

std::string text_of_string(const Type& type, const std::string& text) {
  const std::string shown =
      printable(text.substr(0, kLongestText)) + (text.size() > kLongestText ? "..." : "");
  const bool is_name = type.kind == TICKREC_TYPE_ENUM || type.kind == TICKREC_TYPE_OPAQUE ||
                       (type.kind == TICKREC_TYPE_POINTER && text.starts_with('&'));
  return is_name ? shown : '"' + shown + '"';
}

// A float prints as the shortest text that reads back as that float, not as that double.
std::string text_of_real(const Type& type, double real) {
  return type.size == 4 ? fmt::to_string(static_cast<float>(real)) : fmt::to_string(real);
}

std::string text_of_scalar(const Value& value) {
  return std::visit(
      [&]<typename T>(const T& scalar) -> std::string {
        if constexpr (std::is_same_v<T, std::monostate>) {
          return "null";
        } else if constexpr (std::is_same_v<T, std::string>) {
          return text_of_string(value.type(), scalar);
        } else if constexpr (std::is_same_v<T, double>) {
          return text_of_real(value.type(), scalar);
        } else {
          return fmt::format("{}", scalar);
        }
      },
      value.scalar());
}

Json json_of_scalar(const Value& value) {
  return std::visit(
      [&]<typename T>(const T& scalar) -> Json {
        if constexpr (std::is_same_v<T, std::monostate>) {
          return nullptr;
        } else if constexpr (std::is_same_v<T, double>) {
          const std::string text = text_of_real(value.type(), scalar);
          return std::isfinite(scalar) ? Json(std::strtod(text.c_str(), nullptr)) : Json(text);
        } else {
          return scalar;
        }
      },
      value.scalar());
}

// Visits a value's parts, giving each a fair share of `budget`, so that one long list does not
// hide the fields after it. Returns how many elements it left out.
template <typename Visit>
uint64_t visit_parts(const Value& value, uint64_t& budget, const Visit& visit) {
  if (value.form() == Value::Form::kList) {
    uint64_t index = 0;
    for (; index < value.size() && budget > 0; ++index) {
      const uint64_t before = budget;
      visit("", *value.element(index), budget);
      budget = std::min(budget, before - 1);
    }
    return value.size() - index;
  }
  uint64_t fields_left = value.type().fields.size();
  for (const Field& field : value.type().fields) {
    const uint64_t granted = budget / fields_left--;
    uint64_t share = granted;
    visit(field.name, *value.field(field.name), share);
    budget -= granted - share;
  }
  return 0;
}

std::string text_of(const Value& value, uint64_t& budget, int depth) {
  if (value.form() == Value::Form::kScalar) {
    if (budget > 0) --budget;
    return text_of_scalar(value);
  }
  if (is_too_deep(budget, depth)) return "...";
  std::vector<std::string> parts;
  const uint64_t left_out =
      visit_parts(value, budget, [&](const std::string& name, const Value& part, uint64_t& share) {
        parts.push_back((name.empty() ? "" : printable(name) + ": ") +
                        text_of(part, share, depth + 1));
      });
  if (left_out > 0) parts.push_back(fmt::format("... {} more", left_out));
  const std::string inside = fmt::format("{}", fmt::join(parts, ", "));
  return value.form() == Value::Form::kList ? '[' + inside + ']' : '{' + inside + '}';
}

Json json_of(const Value& value, uint64_t& budget, int depth) {
  if (value.form() == Value::Form::kScalar) {
    if (budget > 0) --budget;
    return json_of_scalar(value);
  }
  if (is_too_deep(budget, depth)) return "...";
  Json json = value.form() == Value::Form::kList ? Json::array() : Json::object();
  const uint64_t left_out =
      visit_parts(value, budget, [&](const std::string& name, const Value& part, uint64_t& share) {
        (json.is_array() ? json.emplace_back() : json[name]) = json_of(part, share, depth + 1);
      });
  if (left_out > 0) json.push_back(fmt::format("... {} more", left_out));
  return json;
}

}  // namespace

std::string Value::text(uint64_t most_values) const { return text_of(*this, most_values, 0); }

Json Value::json(uint64_t most_values) const { return json_of(*this, most_values, 0); }

}  // namespace tickrec::types
