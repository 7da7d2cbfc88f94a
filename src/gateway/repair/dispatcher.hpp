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
// A recorder is given more bytes at a time for as long as that makes its orders little slower.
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
                       bytes_sent_by(protocol::call(host_, to, order, time_for(burden))));
  }

  // The same, for an order that sends nothing, and whose reply is wanted.
  template <typename Request>
  os::Task<os::Outcome<typename Request::Reply>> ask(const Burden& burden, const Request& order) {
    const os::Address& to = burden.actor->info.address();
    return hear(take_on(burden), burden.batch, protocol::call(host_, to, order, time_for(burden)));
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

  struct Window {
    uint64_t bytes = 0;                        // Beyond the least.
    std::map<std::string, double> best_rates;  // Of one order, by the zone at its other end.
    os::Time changed;
  };
  // The recorders of an order, each with the other's zone.
  using Ends = std::map<RecorderId, std::string>;

  template <typename Reply>
  static os::Task<uint64_t> bytes_sent_by(os::Task<Reply> call) {
    const Reply reply = co_await call;
    if constexpr (requires { reply.sent_bytes(); }) co_return reply.sent_bytes();
    co_return 0;
  }
  template <typename Reply>
  static os::Task<uint64_t> receive(os::Task<Reply> call, Reply& reply) {
    reply = co_await call;
    co_return 0;
  }
  template <typename Reply>
  os::Task<os::Outcome<Reply>> hear(Ends ends, size_t batch, os::Task<Reply> call) {
    Reply reply;
    const os::Outcome<> done =
        co_await see_through(std::move(ends), batch, receive(std::move(call), reply));
    if (!done) co_return done.error();
    co_return reply;
  }
  Load load_of(const RecorderId& recorder) const;
  uint64_t window_of(const RecorderId& recorder) const;
  void fit_window(const RecorderId& recorder, const std::string& zone, uint64_t bytes,
                  os::Duration took);
  bool has_room(const RecorderId& recorder, size_t batch) const;
  static os::Duration time_for(const Burden& burden);
  Ends take_on(const Burden& burden);
  os::Task<os::Outcome<>> see_through(Ends ends, size_t batch, os::Task<uint64_t> order);

  os::Host& host_;
  std::map<RecorderId, std::map<size_t, Load>> loads_;  // By batch.
  std::map<RecorderId, Window> windows_;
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
