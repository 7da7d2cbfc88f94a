#include "protocol/rpc.hpp"

#include "base/text.hpp"
#include "os/scope.hpp"

namespace tickrec::protocol {
namespace {

constexpr uint8_t kSuccess = 0;  // Any other first byte of a reply is a Cause.

os::Task<Bytes> checked(os::Task<Bytes> call) {
  Bytes frame = co_await call;
  detail::open_reply(frame);
  co_return frame;
}

Bytes encode_error(Cause cause, std::string_view text) {
  return static_cast<char>(cause) + std::string(text);
}

}  // namespace

Bytes detail::encode_request(const Message& request) {
  Bytes frame;
  ByteWriter(frame).sized(request.GetTypeName());
  request.AppendToString(&frame);
  return frame;
}

Bytes detail::encode_reply(const Message& reply) {
  Bytes frame(1, kSuccess);
  reply.AppendToString(&frame);
  return frame;
}

BytesView detail::open_reply(BytesView frame) {
  ByteReader in(frame);
  const auto status = in.fixed<uint8_t>();
  if (status != kSuccess) throw Error(static_cast<Cause>(status), std::string(in.rest()));
  return in.rest();
}

Gateways::Gateways(os::Host& host, std::vector<os::Address> addresses)
    : host_(host), addresses_(std::move(addresses)), preferred_(host.random()) {}

os::Task<Bytes> Gateways::ask(Bytes request, os::Duration timeout, os::Duration patience) {
  if (addresses_.empty()) {
    fail(Cause::kUnavailable,
         "no gateway is known; start a cluster with 'tickrec up', or name one with --config");
  }
  const os::Time deadline = host_.loop.now() + timeout;
  const size_t first = preferred_ % addresses_.size();
  std::string trouble;
  os::Group<size_t, Bytes> calls(host_.loop);
  for (size_t asked = 0; asked < addresses_.size() || calls.pending() > 0;) {
    if (asked < addresses_.size()) {
      const size_t index = (first + asked++) % addresses_.size();
      calls.add(index, checked(host_.network.call(addresses_[index], request,
                                                  deadline - host_.loop.now(), os::Lane::kUrgent)));
    }
    const os::Time next = asked < addresses_.size() ? host_.loop.now() + patience : os::kNever;
    auto finished = co_await calls.next(next);
    if (!finished) continue;
    if (finished->outcome || finished->outcome.error().cause() != Cause::kUnavailable) {
      preferred_ = finished->key;
      co_return std::move(*finished->outcome);
    }
    trouble = finished->outcome.error().what();
  }
  fail(Cause::kUnavailable, "no gateway could answer: {}", trouble);
}

Server::Server(os::Host& host, Gatekeeper& gatekeeper, const os::Address& address)
    : gatekeeper_(gatekeeper),
      rate_limit_(host.loop, kCallsPerSecond, kCallsInBurst),
      listener_(host.network.listen(address, *this)) {}

os::Task<Bytes> Server::answer(std::string token, Bytes request) {
  try {
    Caller caller = gatekeeper_.identify(token);
    if (!rate_limit_.admit(caller.token_id, kPeople.has(caller.role) ? kCostForPeople : 1)) {
      fail(Cause::kUnavailable, "the token of '{}' has made too many calls; slow down",
           printable(caller.name));
    }
    ByteReader in(request);
    const BytesView name = in.sized();
    const auto route = routes_.find(name);
    if (route == routes_.end()) {
      fail(Cause::kInvalid, "this server does not know the call '{}'; check its role and version",
           printable(name));
    }
    caller.require(route->second.roles, "call " + route->first);
    os::Task<Bytes> handling = route->second.handle(std::move(caller), in.rest());
    Bytes().swap(request);
    co_return co_await handling;
  } catch (const Error& error) {
    co_return encode_error(error.cause(), error.what());
  } catch (const std::exception& error) {
    co_return encode_error(Cause::kInternal, error.what());
  }
}

}  // namespace tickrec::protocol
