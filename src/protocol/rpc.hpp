#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "format/records.hpp"
#include "os/host.hpp"
#include "protocol/access.hpp"
#include "protocol/rate_limit.hpp"

// Typed calls. A request is a protobuf message X with a nested X::Reply. An Error thrown by a
// handler is thrown again at the caller, with its cause and text.
namespace tickrec::protocol {

using Message = google::protobuf::MessageLite;

namespace detail {
Bytes encode_request(const Message& request);
Bytes encode_reply(const Message& reply);
// The serialised reply inside `frame`, or throws the error that is there instead.
BytesView open_reply(BytesView frame);

template <typename Reply>
os::Task<Reply> decode_reply(os::Task<Bytes> call) {
  const Bytes frame = co_await call;
  co_return format::parse<Reply>(open_reply(frame), "a reply");
}
}  // namespace detail

// `request` is serialised at once, so it need not outlive the task.
template <typename Request>
os::Task<typename Request::Reply> call(os::Host& host, os::Address to, const Request& request,
                                       os::Duration timeout, os::Lane lane = os::Lane::kUrgent) {
  return detail::decode_reply<typename Request::Reply>(
      host.network.call(std::move(to), detail::encode_request(request), timeout, lane));
}

// The request in `frame`, if it is of this type. For tools that watch calls go by.
template <typename Request>
std::optional<Request> request_in(BytesView frame) {
  ByteReader in(frame);
  if (in.sized() != Request().GetTypeName()) return std::nullopt;
  return format::parse<Request>(in.rest(), "the request");
}

// Asks whichever gateway answers. It starts with the one that answered last, and brings in the next
// when one fails or is slow, so a request may reach several.
class Gateways {
 public:
  Gateways(os::Host& host, std::vector<os::Address> addresses);

  static constexpr os::Duration kPatience = std::chrono::milliseconds(250);

  // Throws kUnavailable if none can answer within `timeout`. Each has `patience` before the next
  // is asked too.
  template <typename Request>
  os::Task<typename Request::Reply> call(const Request& request,
                                         os::Duration timeout = std::chrono::seconds(10),
                                         os::Duration patience = kPatience) {
    return detail::decode_reply<typename Request::Reply>(
        ask(detail::encode_request(request), timeout, patience));
  }
  const std::vector<os::Address>& addresses() const { return addresses_; }

 private:
  os::Task<Bytes> ask(Bytes request, os::Duration timeout, os::Duration patience);

  os::Host& host_;
  std::vector<os::Address> addresses_;
  size_t preferred_;
};

// Routes requests to handlers. Destroying it cancels the ones in progress, so declare it after
// everything that they use.
//
//   server.on<Fetch>(kReaders, [this](Caller, Fetch ids) { return fetch(std::move(ids)); });
class Server : os::Service {
 public:
  // For each token. A whole fleet may share one, and a room makes a few calls a second.
  static constexpr double kCallsPerSecond = 100'000;
  static constexpr double kCallsInBurst = 200'000;
  static constexpr unsigned kCostForPeople = 10;

  Server(os::Host& host, Gatekeeper& gatekeeper, const os::Address& address);

  // `handler(Caller, Request)` returns Request::Reply or a Task of it.
  template <typename Request, typename Handler>
  void on(Roles roles, Handler handler) {
    routes_.insert_or_assign(Request().GetTypeName(),
                             Route{roles, [handler](Caller caller, BytesView body) mutable {
                                     return run(handler, std::move(caller),
                                                format::parse<Request>(body, "the request"));
                                   }});
  }
  // The same, for a handler that takes the serialised request and gives detail::encode_reply().
  template <typename Request>
  void on_unparsed(Roles roles, std::function<os::Task<Bytes>(Caller, BytesView)> handler) {
    routes_.insert_or_assign(Request().GetTypeName(), Route{roles, std::move(handler)});
  }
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
      os::Task<Reply> answering = handler(std::move(caller), std::move(request));
      const Reply reply = co_await answering;
      co_return detail::encode_reply(reply);
    }
  }

  void admit(const std::string& token) override { gatekeeper_.identify(token); }
  os::Task<Bytes> answer(std::string token, Bytes request) override;

  Gatekeeper& gatekeeper_;
  RateLimit rate_limit_;
  std::map<std::string, Route, std::less<>> routes_;
  std::unique_ptr<os::Listener> listener_;
};

}  // namespace tickrec::protocol
