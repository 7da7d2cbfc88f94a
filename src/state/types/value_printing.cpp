#include <fmt/ranges.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.hpp"
#include "base/text.hpp"
#include "state/types/value.hpp"

namespace tickrec::types {
namespace {

constexpr size_t kLongestText = 200;

std::string text_of_string(const Value& value, const std::string& text) {
  const std::string shown =
      printable(text.substr(0, kLongestText)) + (text.size() > kLongestText ? "..." : "");
  return value.is_text() ? '"' + shown + '"' : shown;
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
          return text_of_string(value, scalar);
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

// Prints a value as a tree. A pointer is followed if that is how its target is named, and what is
// met again, as a smart pointer's target or a Lua table may be, is left out.
class Printer {
 public:
  template <typename Result, typename Leaf, typename Join>
  Result print(const Value& value, uint64_t& budget, const Leaf& leaf, const Join& join) {
    try {
      if (value.form() == Value::Form::kPointer && value.leads_first())
        return print<Result>(value.target(), budget, leaf, join);
      if (value.form() == Value::Form::kScalar || value.form() == Value::Form::kPointer) {
        if (budget > 0) --budget;
        return leaf(value);
      }
      const std::pair place(value.address(), &value.type());
      if (holders_.size() > (budget == 0 ? kDeepestUnpaid : kDeepest) ||
          std::ranges::count(holders_, place) > 0 ||
          (value.form() == Value::Form::kTable && !tables_.insert(value.address()).second)) {
        return Result("...");
      }
      Parts<Result> parts = print_parts<Result>(value, budget, leaf, join);
      return join(value.form() == Value::Form::kList, std::move(parts));
    } catch (const Error& error) {
      // A union's other members, or an object that has been destroyed, need make no sense.
      if (error.cause() != Cause::kDamaged || holders_.empty()) throw;
      return Result("damaged");
    }
  }

  template <typename Result>
  struct Parts {
    std::vector<std::pair<std::string, Result>> shown;
    uint64_t left_out = 0;
    uint64_t spare = 0;

    // Empty if nothing follows those that are shown.
    std::string rest() const {
      if (spare == 0) return left_out > 0 ? fmt::format("... {} more", left_out) : "";
      return left_out > 0 ? fmt::format("... {} to {} more", left_out, left_out + spare)
                          : fmt::format("... up to {} more, all zeros", spare);
    }
  };

 private:
  static constexpr size_t kDeepest = 32;
  static constexpr size_t kDeepestUnpaid = 4;

  // Each field gets a fair share of `budget`, so that one long list does not hide those after it.
  template <typename Result, typename Leaf, typename Join>
  Parts<Result> print_parts(const Value& value, uint64_t& budget, const Leaf& leaf,
                            const Join& join) {
    const bool is_list = value.form() == Value::Form::kList;
    const std::vector<Value::Named> fields = is_list ? std::vector<Value::Named>() : value.fields();
    const uint64_t count = is_list ? value.size() - value.spare_elements() : fields.size();
    const bool may_be_cut = value.form() != Value::Form::kStruct;
    holders_.emplace_back(value.address(), &value.type());
    Parts<Result> parts;
    for (uint64_t i = 0; i < count && (budget > 0 || !may_be_cut); ++i) {
      const uint64_t granted = may_be_cut ? budget : budget / (count - i);
      uint64_t share = granted;
      const std::optional<Value> part = is_list ? element_of(value, i) : fields[i].second;
      parts.shown.emplace_back(is_list ? "" : fields[i].first,
                               part ? print<Result>(*part, share, leaf, join) : Result("damaged"));
      budget -= std::max<uint64_t>(granted - share, may_be_cut ? 1 : 0);
    }
    holders_.pop_back();
    parts.left_out = count - parts.shown.size();
    if (is_list) parts.spare = value.spare_elements();
    return parts;
  }

  static std::optional<Value> element_of(const Value& list, uint64_t index) {
    try {
      return list.element(index);
    } catch (const Error&) {
      return std::nullopt;
    }
  }

  std::vector<std::pair<uint64_t, const Type*>> holders_;
  std::set<uint64_t> tables_;
};

std::string join_texts(bool is_list, const Printer::Parts<std::string>& parts) {
  std::vector<std::string> texts;
  for (const auto& [name, text] : parts.shown)
    texts.push_back((is_list ? "" : printable(name) + ": ") + text);
  if (!parts.rest().empty()) texts.push_back(parts.rest());
  const std::string inside = fmt::format("{}", fmt::join(texts, ", "));
  return is_list ? '[' + inside + ']' : '{' + inside + '}';
}

Json join_json(bool is_list, Printer::Parts<Json> parts) {
  Json json = is_list ? Json::array() : Json::object();
  for (auto& [name, part] : parts.shown)
    (is_list ? json.emplace_back() : json[name]) = std::move(part);
  if (!parts.rest().empty()) (is_list ? json.emplace_back() : json["..."]) = parts.rest();
  return json;
}

}  // namespace

std::string Value::text(uint64_t most_values) const {
  return Printer().print<std::string>(*this, most_values, text_of_scalar, join_texts);
}

Json Value::json(uint64_t most_values) const {
  return Printer().print<Json>(*this, most_values, json_of_scalar, join_json);
}

}  // namespace tickrec::types
