#pragma once

#include <optional>

#include "os/connection.hpp"

namespace tickrec::os {

// Decides which of a server's connections are encrypted: all but those that arrive on loopback and
// begin in plain. A caller whose port is forwarded to loopback cannot know that it need not.
class ServerTls {
 public:
  // Throws kInvalid if `bound` is not loopback, and the credentials are not a server's.
  ServerTls(const boost::asio::ip::address& bound, Credentials credentials,
            TlsContext::Side side = TlsContext::Side::kServer);

  // Call it once the caller's first bytes can be read. It leaves them there. Null means plain.
  std::unique_ptr<TlsSession> open(Socket& socket);

 private:
  const Credentials credentials_;
  const TlsContext::Side side_;
  std::optional<TlsContext> context_;  // On loopback, made on first use.
};

}  // namespace tickrec::os
