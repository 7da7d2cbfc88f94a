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
// A link carries both ways at once, so what it sends and what it takes have a window each.
class Dispatcher {
 public:
  explicit Dispatcher(os::Host& host);

  bool may_order(const RecorderId& actor, size_t batch) const;
  bool may_take(const RecorderId& target, size_t batch) const {
    return has_room({target, Way::kIn}, batch);
  }
  bool has_room(const Burden& burden) const {
    return may_order(burden.actor->id, burden.batch) && may_take(burden.target->id, burden.batch);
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
  enum class Way : uint8_t { kOut, kIn };
  using Port = std::pair<RecorderId, Way>;

  struct Load {
    unsigned orders = 0;
    uint64_t bytes = 0;  // Of the largest.
  };

  // Orders of one kind are about as fast as each other, unless they wait for each other.
  struct Kind {
    std::string zone;  // At the other end.
    bool is_first;     // Between those two. From afar, their new connections start slowly.

    auto operator<=>(const Kind&) const = default;
  };
  struct Window {
    uint64_t bytes = 0;                 // Beyond the least.
    std::map<Kind, double> best_rates;  // Of one order.
    std::set<RecorderId> peers;         // Of the orders that were timed.
    os::Time changed;
  };
  struct End {
    Port port;
    RecorderId peer;
    Kind kind;
  };
  using Ends = std::vector<End>;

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
  Load load_of(const Port& port) const;
  // Null unless it has been in use lately.
  const Window* find_window(const Port& port) const;
  uint64_t window_of(const Port& port) const;
  void fit_window(const End& end, uint64_t bytes, os::Duration took);
  bool has_room(const Port& port, size_t batch) const;
  End end_at(const Port& port, const Recorder& peer) const;
  static os::Duration time_for(const Burden& burden);
  Ends take_on(const Burden& burden);
  os::Task<os::Outcome<>> see_through(Ends ends, size_t batch, os::Task<uint64_t> order);

  os::Host& host_;
  std::map<Port, std::map<size_t, Load>> loads_;  // By batch.
  std::map<Port, Window> windows_;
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
