#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/limits.hpp"
#include "http/allowances.hpp"
#include "http/metrics.hpp"
#include "http/server.hpp"

namespace tickrec::http {

// A server's HTTP address: /health, /metrics, and any routes that are added.
//
// The only credential is a token in the Authorization header. A browser never adds that by itself,
// so another web site cannot act as a user who visits it.
class Site : Handler {
 public:
  struct Monitor {
    std::function<std::string()> trouble;  // Why the server cannot do its work; empty if it can.
    std::function<void(Metrics&)> measure;
    // False while a server that has just started has yet to learn which tokens are revoked.
    std::function<bool()> knows_revocations;
  };
  struct Route {
    std::string method;
    std::string path;  // A * stands for one part, and a final ** for any number.
    std::optional<protocol::Roles> roles;  // Without them, no token is needed.
    std::function<os::Task<Response>(Request)> answer;
    // If it needs a token, any other is refused: a misspelt filter must not match every mark.
    std::vector<std::string> parameters;
    uint64_t body_bytes = limits::kMiB;
  };

  Site(os::RealHost& real, const os::Address& address, const os::Credentials& identity,
       protocol::Gatekeeper& gatekeeper, Monitor monitor);

  // The first route that matches is taken.
  void add(Route route);
  os::Address address() const { return server_.address(); }

 private:
  Admission admit(Request& request) override;
  os::Task<Response> answer(Request request) override;
  const Route* route_for(Request& request) const;
  os::Task<> wait_for_revocations();
  os::Task<Response> health(Request request) const;
  os::Task<Response> metrics(Request request) const;

  os::Loop& loop_;
  os::Time started_;
  protocol::Gatekeeper& gatekeeper_;
  Monitor monitor_;
  std::vector<std::pair<std::vector<std::string>, Route>> routes_;
  Allowances allowances_;
  Server server_;
};

}  // namespace tickrec::http
