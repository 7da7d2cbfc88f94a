#include "gateway/hooks/retry_after.hpp"

#include <algorithm>
#include <charconv>
#include <ctime>
#include <optional>

namespace tickrec::gateway {
namespace {

constexpr int64_t kLongestS = 3600;

// A recipient must take the two older forms as well (section 5.6.7).
std::optional<int64_t> unix_s_of(const std::string& date) {
  for (const char* form :
       {"%a, %d %b %Y %H:%M:%S GMT", "%A, %d-%b-%y %H:%M:%S GMT", "%a %b %d %H:%M:%S %Y"}) {
    tm parts{};
    if (strptime(date.c_str(), form, &parts) != nullptr) return timegm(&parts);
  }
  return std::nullopt;
}

}  // namespace

uint64_t retry_after_ms(const http::Reply& reply, int64_t now_unix_ms) {
  const std::string text = reply.header("retry-after");
  int64_t seconds = 0;
  if (const auto until = unix_s_of(text)) {
    // By the receiver's own calendar, so that the two need not agree.
    seconds = *until - unix_s_of(reply.header("date")).value_or(now_unix_ms / 1000);
  } else if (std::from_chars(text.data(), text.data() + text.size(), seconds).ec ==
             std::errc::result_out_of_range) {
    seconds = kLongestS;
  }
  return 1000 * std::clamp<int64_t>(seconds, 0, kLongestS);
}

}  // namespace tickrec::gateway
