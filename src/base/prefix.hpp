#pragma once

#include <algorithm>
#include <cctype>
#include <optional>
#include <ranges>
#include <string>
#include <vector>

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

  // The one id, or nothing, given those that match. Throws kInvalid if there are several.
  std::optional<IdType> only_of(const std::vector<IdType>& ids) const {
    if (hex_.empty()) fail(Cause::kInvalid, "the id is empty");
    if (ids.size() > 1)
      fail(Cause::kInvalid, "{} could mean {} or {}; give more digits", hex_, ids[0], ids[1]);
    return ids.empty() ? std::nullopt : std::optional(ids[0]);
  }

 private:
  static constexpr size_t kDigits = 2 * IdType::kSize;

  std::string hex_;
  IdType lowest_;
  IdType highest_;
};

}  // namespace tickrec
