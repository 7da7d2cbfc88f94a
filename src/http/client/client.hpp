#pragma once

#include <map>
#include <string>

#include "base/bytes.hpp"
#include "base/limits.hpp"
#include "os/loop.hpp"
#include "os/task.hpp"

// Calls to other people's HTTP servers: webhooks' receivers, sign-in providers and buckets.
namespace tickrec::http {

using Fields = std::map<std::string, std::string>;

struct Call {
  std::string method = "GET";
  std::string url;  // http or https. Its path is sent as it is.
  Fields headers;
  Bytes body;
  os::Duration timeout = std::chrono::seconds(30);  // For all of it.
  // It fails sooner if connecting takes this long, or nothing moves for this long.
  std::chrono::seconds stall{30};
  uint64_t reply_bytes = limits::kMiB;  // The most of the reply's body that is read.
  std::string authorities;              // A PEM file of those to trust. Empty: the client's own.
  bool is_direct = false;               // It takes no proxy, whatever the environment names.
};

struct Reply {
  int status = 0;
  Fields headers;  // Names are in lower case.
  Bytes body;
  bool is_cut = false;  // The body was longer than `reply_bytes`, and this is its start.

  bool ok() const { return status >= 200 && status < 300; }
  // Empty if it is not there.
  std::string header(const std::string& name) const {
    const auto found = headers.find(name);
    return found == headers.end() ? "" : found->second;
  }
};

// CurlClient, or a simulation's. It never follows a redirect, and repeats a call only if a
// connection that it had kept turns out to be closed.
class Client {
 public:
  virtual ~Client() = default;
  // Any status is a reply. Throws kUnavailable if there is none, and the call may then still have
  // taken effect. Throws kInvalid for a URL or a header that cannot be sent. No error repeats the
  // URL's path or query, which may be a secret. Cancelling the task ends the transfer.
  virtual os::Task<Reply> send(Call call) = 0;
};

}  // namespace tickrec::http
