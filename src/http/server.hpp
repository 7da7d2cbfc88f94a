#pragma once

#include <memory>
#include <variant>

#include "http/message.hpp"
#include "os/real_host.hpp"

namespace tickrec::http {

// A body of up to this size costs no more than headers do, so anyone may be allowed to send one.
constexpr uint64_t kSmallBodyBytes = 16 * limits::kKiB;

class Handler {
 public:
  // The most bytes that the request's body may have, or the response that turns it away.
  using Admission = std::variant<uint64_t, Response>;

  virtual ~Handler() = default;
  // Sees a request before its body is read.
  virtual Admission admit(Request& request) = 0;
  // An Error becomes its error_response.
  virtual os::Task<Response> answer(Request request) = 0;
};

// HTTP/1.1, over TLS unless the connection is to loopback. Destroying it closes every connection.
class Server {
 public:
  // `identity` needs a certificate and a key if `address` is not loopback.
  Server(os::RealHost& real, const os::Address& address, const os::Credentials& identity,
         Handler& handler);
  ~Server();

  os::Address address() const;

 private:
  class Acceptor;
  std::unique_ptr<Acceptor> acceptor_;
};

}  // namespace tickrec::http
