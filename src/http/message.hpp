#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "http/client/client.hpp"
#include "protocol/access.hpp"

namespace tickrec::http {

// What a URL names, with its escapes undone.
struct Target {
  std::vector<std::string> path;  // "/api/v1/marks" has three parts, and "/" none.
  Fields query;
  size_t depth = 0;  // How many times "../" leads a browser from there to "/".
};
// Throws kInvalid.
Target parse_target(std::string_view target);

struct Request : Target {
  std::string method;
  Fields headers;  // Names are in lower case.
  Bytes body;
  std::string peer;  // Its IP address.
  // Whether its sender has closed the connection. For use while it is being answered.
  std::function<bool()> has_hung_up = [] { return false; };

  // Set by a Site.
  protocol::Caller caller;
  std::vector<std::string> wildcards;  // The parts of the path that its route has a * for.

  // Empty if it is not there.
  std::string header(const std::string& name) const;
  std::string text(const std::string& parameter) const;
  // Throws kInvalid if it is there and not a whole number.
  std::optional<uint64_t> number(const std::string& parameter) const;
  // Throws kInvalid if it is there and neither true nor false.
  bool flag(const std::string& parameter) const;
};

struct Response {
  int status = 200;
  std::string content_type;
  Bytes body;
  Fields headers;
};

// {"error": {"cause": ..., "message": ...}}
Response error_response(int status, std::string_view cause, std::string_view message);
Response error_response(const Error& error);

}  // namespace tickrec::http
