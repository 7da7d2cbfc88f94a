#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "format/records.hpp"
#include "os/allowance.hpp"
#include "os/host.hpp"
#include "os/turnstile.hpp"
#include "protocol/access.hpp"
#include "protocol/rate_limit.hpp"
#include "protocol/retry.hpp"

// Typed calls. A request is a protobuf message X with a nested X::Reply. An Error thrown by a
// handler is thrown again at the caller, with its cause and text.
namespace tickrec::protocol {

using Message = google::protobuf::MessageLite;

namespace detail {
Bytes encode_request(const Message& request, os::Duration timeout = std::chrono::hours(1));

struct OpenedRequest {
  BytesView name;
  BytesView message;
  std::optional<os::Duration> timeout;
};
OpenedRequest open_request(BytesView frame);

Bytes encode_reply(const Message& reply);
Bytes encode_reply(BytesView serialised);
// The serialised reply inside `frame`, or throws the error that is there instead.
BytesView open_reply(BytesView frame);

template <typename Reply>
os::Task<Reply> decode_reply(os::Task<Bytes> call) {
  const Bytes frame = co_await call;
  co_return format::parse<Reply>(open_reply(frame), "a reply");
}
}  // namespace detail

// Makes a call that is encoded already, and gives the reply's frame. All calls go through here, so
// that the detector hears of them. One on the upkeep lane first waits, outside its `timeout`, until
// the budget has room for its connection.
os::Task<Bytes> exchange(os::Host& host, os::Address to, Bytes request, os::Duration timeout,
                         os::Lane lane = os::Lane::kUrgent);

// Run this beside a call that may take long. It ends when the peer has fallen silent, which takes
// at least twice `least`, or says that it is stalled. It pings only while nothing else is heard
// from there, and all that watch one peer share their pings. It does not throw.
os::Task<> until_silent(os::Host& host, os::Address peer, os::Duration least);

// "Busy" is an answer (rule 40): the server is well, and the same call may work later. It is a
// kUnavailable whose text has the words "too busy". `with` completes "too busy with".
[[noreturn]] void fail_busy(std::string_view with);
bool is_busy(const Error& error);

// `request` is serialised at once, so it need not outlive the task.
template <typename Request>
os::Task<typename Request::Reply> call(os::Host& host, os::Address to, const Request& request,
                                       os::Duration timeout, os::Lane lane = os::Lane::kUrgent) {
  return detail::decode_reply<typename Request::Reply>(
      exchange(host, std::move(to), detail::encode_request(request, timeout), timeout, lane));
}

// The request in `frame`, if it is of this type. For tools that watch calls go by.
template <typename Request>
std::optional<Request> request_in(BytesView frame) {
  const detail::OpenedRequest opened = detail::open_request(frame);
  if (opened.name != Request().GetTypeName()) return std::nullopt;
  return format::parse<Request>(opened.message, "the request");
}

// Asks whichever gateway answers. It starts with the one that answered last, and brings in the next
// when one fails or is slow, so a request may reach several.
class Gateways {
 public:
  Gateways(os::Host& host, std::vector<os::Address> addresses, Hedging hedging = Hedging::kIfSlow);

  static constexpr os::Duration kPatience = std::chrono::milliseconds(250);
  static constexpr os::Duration kTimeout = std::chrono::seconds(10);

  // Throws kUnavailable if none can answer within `timeout`. Each has `patience` before the next
  // is asked too.
  template <typename Request>
  os::Task<typename Request::Reply> call(const Request& request, os::Duration timeout = kTimeout,
                                         os::Duration patience = kPatience) {
    return detail::decode_reply<typename Request::Reply>(
        ask(detail::encode_request(request, timeout), timeout, patience));
  }
  const std::vector<os::Address>& addresses() const { return addresses_; }
  // Starting with the one that answered last, and with the silent ones at the end.
  std::vector<os::Address> in_turn() const;
  void set_addresses(std::vector<os::Address> addresses) { addresses_ = std::move(addresses); }

 private:
  os::Task<Bytes> ask(Bytes request, os::Duration timeout, os::Duration patience);

  os::Host& host_;
  std::vector<os::Address> addresses_;
  size_t preferred_;
  Hedging hedging_;
};

// Routes requests to handlers. Destroying it cancels the ones in progress, so declare it after
// everything that they use. A request whose caller has given up is dropped unread (rule 18).
//
//   server.on<Fetch>(kReaders, [this](Caller, Fetch ids) { return fetch(std::move(ids)); });
class Server : os::Service {
 public:
  // For each token. A whole fleet may share one, and a room makes a few calls a second.
  static constexpr double kCallsPerSecond = 100'000;
  static constexpr double kCallsInBurst = 200'000;
  static constexpr unsigned kCostForPeople = 10;

  Server(os::Host& host, Gatekeeper& gatekeeper, const os::Address& address);

  // `handler(Caller, Request)` returns Request::Reply, or a Task of that or of its bytes.
  template <typename Request, typename Handler>
  void on(Roles roles, Handler handler) {
    routes_.insert_or_assign(Request().GetTypeName(),
                             Route{roles, [handler](Caller caller, BytesView body) mutable {
                                     return run(handler, std::move(caller),
                                                format::parse<Request>(body, "the request"));
                                   }});
  }
  // The same for requests that no person waits for. They stand in one line, and all other work has
  // a turn between any two.
  template <typename Request>
  void on_upkeep(Roles roles, std::function<typename Request::Reply(const Request&)> handler) {
    // Each is parsed into the memory of the last. Fresh memory took a third of a gateway's time.
    auto handle = [handler, request = Request()](BytesView body) mutable {
      if (!request.ParseFromArray(body.data(), static_cast<int>(body.size())))
        fail(Cause::kInvalid, "the request is malformed");
      return detail::encode_reply(handler(request));
    };
    add_upkeep(Request().GetTypeName(), roles, std::move(handle));
  }

  // Every reply says how this server is. `describe` adds what only its owner knows.
  void describe_with(std::function<void(os::Condition&)> describe) {
    describe_ = std::move(describe);
  }

  // Whether a caller has just waited long for this server. It may then have missed any news.
  bool is_behind() const { return loop_.now() < behind_until_; }
  os::Address address() const { return listener_->address(); }

 private:
  struct Route {
    Roles roles;
    std::function<os::Task<Bytes>(Caller, BytesView)> handle;
  };

  template <typename Request, typename Handler>
  static os::Task<Bytes> run(Handler& handler, Caller caller, Request request) {
    using Reply = typename Request::Reply;
    if constexpr (std::is_same_v<std::invoke_result_t<Handler&, Caller, Request>, Reply>) {
      co_return detail::encode_reply(handler(std::move(caller), std::move(request)));
    } else {
      auto answering = handler(std::move(caller), std::move(request));
      const auto reply = co_await answering;
      static_assert(std::is_same_v<decltype(reply), const Reply> ||
                    std::is_same_v<decltype(reply), const Bytes>);
      co_return detail::encode_reply(reply);
    }
  }

  using Upkeep = std::function<Bytes(BytesView)>;
  void add_upkeep(const std::string& name, Roles roles, Upkeep handle);
  os::Task<Bytes> queue_upkeep(Upkeep& handle, Bytes body, os::Time gives_up);
  os::Task<Bytes> do_upkeep(Upkeep& handle, Bytes body, os::Time came);

  void admit(const std::string& token, os::Duration waited) override;
  os::Task<Bytes> answer(std::string token, Bytes request, os::Duration waited) override;
  void note_wait(os::Duration waited);
  void stamp(Bytes& reply) const;

  os::Loop& loop_;
  Gatekeeper& gatekeeper_;
  RateLimit rate_limit_;
  os::Turnstile upkeep_line_;
  uint64_t upkeep_bytes_ = 0;  // In that line.
  os::Time behind_until_;
  std::function<void(os::Condition&)> describe_;
  std::map<std::string, Route, std::less<>> routes_;
  std::unique_ptr<os::Listener> listener_;
};

}  // namespace tickrec::protocol
