#pragma once

#include <map>
#include <set>

#include "gateway/index/fleet.hpp"
#include "os/allowance.hpp"
#include "protocol/gateway.pb.h"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {

// What an order asks of the two recorders that it concerns.
struct Burden {
  const Recorder* actor;   // Who is given the order.
  const Recorder* target;  // Who gains or loses a copy.
  size_t batch;            // Orders of one session share most of their bytes, and have one batch.
  uint64_t bytes = 0;
};

// Gives repair orders, and keeps their budget (rule 40): so much at a time for each recorder, so
// that F8 stays fast, and so many in all and new connections a second, so that this gateway does.
class Dispatcher {
 public:
  explicit Dispatcher(os::Host& host);

  bool may_order(const RecorderId& actor, size_t batch) const;
  bool has_room(const Burden& burden) const {
    return may_order(burden.actor->id, burden.batch) && has_room(burden.target->id, burden.batch);
  }

  // The order counts from this call until the task ends, which says whether it worked.
  template <typename Request>
  os::Task<os::Outcome<>> give(const Burden& burden, const Request& order) {
    const os::Address& to = burden.actor->info.address();
    return see_through(take_on(burden), burden.batch,
                       without_reply(protocol::call(host_, to, order, time_for(burden))));
  }

  uint64_t done() const { return done_; }
  uint64_t failed() const { return failed_; }
  // Whether orders have lately failed, and none has worked.
  bool is_failing() const;

 private:
  struct Load {
    unsigned orders = 0;
    uint64_t bytes = 0;  // Of the largest.
  };

  template <typename Reply>
  static os::Task<> without_reply(os::Task<Reply> call) {
    co_await call;
  }
  bool has_room(const RecorderId& recorder, size_t batch) const;
  static os::Duration time_for(const Burden& burden);
  std::set<RecorderId> take_on(const Burden& burden);
  os::Task<os::Outcome<>> see_through(std::set<RecorderId> recorders, size_t batch,
                                      os::Task<> order);

  os::Host& host_;
  std::map<RecorderId, std::map<size_t, Load>> loads_;  // By batch.
  unsigned running_ = 0;
  std::map<RecorderId, os::Time> connected_until_;
  os::Allowance connections_;
  os::Time last_done_ = os::Time::min();
  os::Time last_failed_ = os::Time::min();
  uint64_t done_ = 0;
  uint64_t failed_ = 0;
  os::Time next_complaint_;
};

// When to try again after an order.
struct Retry {
  unsigned attempt = 0;   // How many have failed.
  unsigned refusals = 0;  // How many have found no room, since one worked or was optional.
  os::Time not_before;
  protocol::Backoff backoff{std::chrono::milliseconds(250), std::chrono::seconds(8)};

  void after_failure(os::Host& host);
};

}  // namespace tickrec::gateway
