#pragma once

#include <string>
#include <string_view>

#include "http/client/client.hpp"

namespace tickrec::http {

// Escapes all but letters, digits and -._~
std::string percent_encode(std::string_view text);
// For a query, or a body of the type application/x-www-form-urlencoded. Names come in order.
std::string form_encode(const Fields& fields);

struct Origin {
  std::string scheme;  // These two are in lower case.
  std::string host;    // An IPv6 address keeps its brackets.
  std::string port;    // Empty if the URL names none.

  std::string text() const { return scheme + "://" + host + (port.empty() ? "" : ":" + port); }
  bool is_loopback() const;
};
// Throws kInvalid, without repeating the URL, unless it is an http or https URL in ASCII with a
// host, and no spaces. `what` is a subject, such as "the hook's URL".
Origin origin_of(std::string_view url, std::string_view what);

}  // namespace tickrec::http
