#include "http/client/url.hpp"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/ip/address.hpp>

#include "base/text.hpp"

namespace tickrec::http {
namespace {

constexpr uint64_t kUrlBytes = 2048;
constexpr uint64_t kLastPort = 65'535;

bool is_unreserved(unsigned char letter) {
  return std::isalnum(letter) != 0 || std::string_view("-._~").find(letter) != std::string::npos;
}

std::optional<boost::asio::ip::address> number_in(const std::string& host) {
  boost::system::error_code error;
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  const auto address =
      boost::asio::ip::make_address(bracketed ? host.substr(1, host.size() - 2) : host, error);
  return error || address.is_v6() != bracketed ? std::nullopt : std::optional(address);
}

}  // namespace

std::string percent_encode(std::string_view text) {
  std::string encoded;
  for (const unsigned char letter : text)
    encoded += is_unreserved(letter) ? std::string(1, letter) : fmt::format("%{:02X}", letter);
  return encoded;
}

std::string form_encode(const Fields& fields) {
  std::string encoded;
  for (const auto& [name, value] : fields)
    encoded += (encoded.empty() ? "" : "&") + percent_encode(name) + "=" + percent_encode(value);
  return encoded;
}

bool Origin::is_loopback() const {
  const auto number = number_in(host);
  return number ? number->is_loopback() : host == "localhost";
}

Origin origin_of(std::string_view url, std::string_view what) {
  limits::check_bytes(what, url.size(), kUrlBytes);
  const auto is_plain = [](unsigned char letter) { return letter > ' ' && letter < 0x7f; };
  if (!std::ranges::all_of(url, is_plain) || url.find('\\') != std::string::npos)
    fail(Cause::kInvalid, "{} has a space, a backslash or a letter that is not ASCII", what);
  const size_t scheme_bytes = url.find("://");
  Origin origin{boost::to_lower_copy(std::string(url.substr(0, scheme_bytes)))};
  if (scheme_bytes == std::string::npos || (origin.scheme != "http" && origin.scheme != "https"))
    fail(Cause::kInvalid, "{} must start with https:// or http://", what);

  std::string_view authority = url.substr(scheme_bytes + 3);
  authority = authority.substr(0, authority.find_first_of("/?#"));
  authority.remove_prefix(authority.find('@') + 1);
  if (const size_t colon = authority.rfind(':');
      colon != std::string::npos && !authority.ends_with(']')) {
    origin.port = authority.substr(colon + 1);
    authority = authority.substr(0, colon);
    const auto is_digit = [](unsigned char letter) { return std::isdigit(letter) != 0; };
    if (origin.port.empty() || origin.port.size() > 5 ||
        !std::ranges::all_of(origin.port, is_digit) || std::stoul(origin.port) > kLastPort)
      fail(Cause::kInvalid, "{} has a malformed port", what);
  }
  origin.host = boost::to_lower_copy(std::string(authority));
  if (origin.host.empty() ||
      !(number_in(origin.host) || std::ranges::all_of(origin.host, is_unreserved)))
    fail(Cause::kInvalid, "{} has a malformed host", what);
  return origin;
}

}  // namespace tickrec::http
