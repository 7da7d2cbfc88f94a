#pragma once

#include <memory>

#include "http/client/client.hpp"
#include "os/real_host.hpp"

namespace tickrec::http {

// Runs any number of calls side by side on one thread of its own, and keeps connections open. It
// costs nothing until its first call, which starts that thread and has it load libcurl.
//
// Certificates are checked against the system's, or those in the file that SSL_CERT_FILE names.
// The variables https_proxy, http_proxy and no_proxy work as they do for curl.
class CurlClient : public Client {
 public:
  // Its tasks must end, or be destroyed, before it is.
  explicit CurlClient(os::RealHost& real);
  ~CurlClient() override;

  // Also throws kSystem, if libcurl is not installed.
  os::Task<Reply> send(Call call) override;

 private:
  class Thread;
  os::RealHost& real_;
  std::unique_ptr<Thread> thread_;
};

}  // namespace tickrec::http
