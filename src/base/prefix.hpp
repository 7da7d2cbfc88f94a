#pragma once

#include <algorithm>
#include <cctype>
#include <map>
#include <ranges>
#include <string>

#include "base/ids.hpp"
#include "base/text.hpp"

namespace tickrec {

// The leading hex digits of an id, as people type it. An empty one matches every id.
template <typename IdType>
class Prefix {
 public:
  // Throws kInvalid.
  explicit Prefix(std::string_view hex) : hex_(hex) {
    const bool digits = std::ranges::all_of(hex, [](unsigned char c) { return std::isxdigit(c); });
    if (!digits || hex.size() > kDigits) {
      fail(Cause::kInvalid, "'{}' is not an id, which has up to {} hex digits",
           printable(hex.substr(0, 2 * kDigits)), kDigits);
    }
    lowest_ = IdType::parse(hex_ + std::string(kDigits - hex.size(), '0'));
    highest_ = IdType::parse(hex_ + std::string(kDigits - hex.size(), 'f'));
  }

  const std::string& hex() const { return hex_; }
  const IdType& lowest() const { return lowest_; }
  const IdType& highest() const { return highest_; }
  bool matches(BytesView id) const {
    return hex_.empty() || (lowest_.view() <= id && id <= highest_.view());
  }

  // The entries that match.
  template <typename Value>
  auto range_in(const std::map<IdType, Value>& values) const {
    return std::ranges::subrange(values.lower_bound(lowest_), values.upper_bound(highest_));
  }

  // The one value that matches and is `wanted`, or null. Throws kInvalid if there are several.
  template <typename Value, typename Predicate>
  const Value* find_in(const std::map<IdType, Value>& values, Predicate wanted) const {
    if (hex_.empty()) fail(Cause::kInvalid, "the id is empty");
    const std::pair<const IdType, Value>* found = nullptr;
    for (const auto& entry : range_in(values)) {
      if (!wanted(entry.second)) continue;
      if (found != nullptr) {
        fail(Cause::kInvalid, "{} could mean {} or {}; give more digits", hex_, found->first,
             entry.first);
      }
      found = &entry;
    }
    return found != nullptr ? &found->second : nullptr;
  }

 private:
  static constexpr size_t kDigits = 2 * IdType::kSize;

  std::string hex_;
  IdType lowest_;
  IdType highest_;
};

}  // namespace tickrec
