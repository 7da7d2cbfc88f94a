#pragma once

#include "gateway/hooks/courier.hpp"
#include "protocol/gateway.pb.h"
#include "protocol/hooks.pb.h"

namespace tickrec::gateway {

// A gateway's webhooks. Whoever calls these has checked that an operator is asking.
class Hooks {
 public:
  Hooks(os::Host& host, const Index& index, Proposer& proposer, Admitter& admitter)
      : host_(host), index_(index), proposer_(proposer), admitter_(admitter) {}

  // Until this is called it sends nothing. `web` must outlive it. `page` is as in Sender.
  void start_delivering(http::Client& web, std::string page);

  os::Task<protocol::ListHooks::Reply> list();
  os::Task<protocol::ChangeHook::Reply> change(protocol::Caller caller,
                                               protocol::ChangeHook request);
  // If the receiver takes the test, what waits for it is sent at once.
  os::Task<protocol::TestHook::Reply> test(protocol::Caller caller, protocol::TestHook request);

  // Of hooks that have long been failing, or have lately lost events.
  void warn(protocol::GetStatus::Reply& status) const;

 private:
  os::Host& host_;
  const Index& index_;
  Proposer& proposer_;
  Admitter& admitter_;
  std::optional<Sender> sender_;
  std::optional<Courier> courier_;
};

}  // namespace tickrec::gateway
