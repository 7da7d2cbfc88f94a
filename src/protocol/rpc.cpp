#include "protocol/rpc.hpp"

#include "protocol/inventory.pb.h"
#include "protocol/recorder.pb.h"

#include "base/limits.hpp"
#include "base/text.hpp"
#include "os/scope.hpp"

namespace tickrec::protocol {
namespace {

constexpr uint8_t kSuccess = 0;  // Any other first byte of a reply is a Cause.
// The tag of protobuf's highest field number, as a fixed32. It carries the caller's timeout.
constexpr BytesView kTimeoutTag = "\xfd\xff\xff\xff\x0f";
// No server that keeps up leaves a request unread for this long.
constexpr os::Duration kLongWait = std::chrono::seconds(1);
// Each recorder has one report in flight, so this is far more than any fleet needs.
constexpr size_t kMostUpkeepWaiting = 20'000;
constexpr uint64_t kMostUpkeepBytes = 256 * limits::kMiB;
constexpr const char* kBehindWithUpkeep = "this server is behind with its upkeep";

os::Task<Bytes> checked(os::Task<Bytes> call, std::set<std::string>& failures) {
  try {
    Bytes frame = co_await call;
    detail::open_reply(frame);
    co_return frame;
  } catch (const Error& error) {
    failures.insert(error.what());
    throw;
  }
}

Bytes encode_error(Cause cause, std::string_view text) {
  return static_cast<char>(cause) + std::string(text);
}

}  // namespace

Bytes detail::encode_request(const Message& request, os::Duration timeout) {
  Bytes frame;
  ByteWriter(frame).sized(request.GetTypeName());
  frame.append(kTimeoutTag);
  const int64_t timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  ByteWriter(frame).fixed(static_cast<uint32_t>(std::clamp<int64_t>(timeout_ms, 0, UINT32_MAX)));
  request.AppendToString(&frame);
  return frame;
}

detail::OpenedRequest detail::open_request(BytesView frame) {
  ByteReader in(frame);
  const BytesView name = in.sized();
  const BytesView rest = in.rest();
  if (!rest.starts_with(kTimeoutTag)) return {name, rest};
  ByteReader tagged(rest.substr(kTimeoutTag.size()));
  const std::chrono::milliseconds timeout(tagged.fixed<uint32_t>());
  return {name, tagged.rest(), timeout};
}

Bytes detail::encode_reply(const Message& reply) {
  Bytes frame(1, kSuccess);
  reply.AppendToString(&frame);
  return frame;
}

Bytes detail::encode_reply(BytesView serialised) { return Bytes(1, kSuccess).append(serialised); }

BytesView detail::open_reply(BytesView frame) {
  ByteReader in(frame);
  const auto status = in.fixed<uint8_t>();
  if (status != kSuccess) throw Error(static_cast<Cause>(status), std::string(in.rest()));
  return in.rest();
}

Gateways::Gateways(os::Host& host, std::vector<os::Address> addresses)
    : host_(host), addresses_(std::move(addresses)), preferred_(host.random()) {}

std::vector<os::Address> Gateways::in_turn() const {
  std::vector<os::Address> addresses = addresses_;
  if (!addresses.empty())
    std::ranges::rotate(addresses, addresses.begin() + preferred_ % addresses.size());
  return addresses;
}

os::Task<Bytes> Gateways::ask(Bytes request, os::Duration timeout, os::Duration patience) {
  if (addresses_.empty()) {
    fail(Cause::kUnavailable,
         "no gateway is known; start a cluster with 'tickrec up', or name one with --config");
  }
  const os::Time deadline = host_.loop.now() + timeout;
  const std::vector<os::Address> addresses = addresses_;  // They may be set anew meanwhile.
  const size_t first = preferred_ % addresses.size();
  std::set<std::string> failed;
  const std::function<os::Task<Bytes>(size_t)> ask_one = [&](size_t turn) {
    return checked(host_.network.call(addresses[(first + turn) % addresses.size()], request,
                                      deadline - host_.loop.now(), os::Lane::kUrgent),
                   failed);
  };
  auto [turn, outcome] = co_await ask_any(host_.loop, addresses.size(), ask_one, patience, budget_);
  // One may say that nothing was changed, and another that something may have been.
  if (!outcome && outcome.error().cause() == Cause::kUnavailable)
    fail(Cause::kUnavailable, "no gateway could answer: {}", fmt::join(failed, ". Another: "));
  preferred_ = first + turn;
  co_return std::move(*outcome);
}

Server::Server(os::Host& host, Gatekeeper& gatekeeper, const os::Address& address)
    : loop_(host.loop),
      gatekeeper_(gatekeeper),
      rate_limit_(host.loop, kCallsPerSecond, kCallsInBurst),
      upkeep_line_(host.loop, kBehindWithUpkeep, 1, kMostUpkeepWaiting),
      listener_(host.network.listen(address, *this)) {}

namespace {

Gatekeeper::Call kind_of_call(std::string_view name) {
  static const std::string kReport = Inventory().GetTypeName();
  static const std::string kQuestion = ListRevocations().GetTypeName();
  return name == kReport || name == kQuestion || name.starts_with("tickrec.ledger.")
             ? Gatekeeper::Call::kMayBringTheTime
             : Gatekeeper::Call::kOrdinary;
}

}  // namespace

void Server::add_upkeep(const std::string& name, Roles roles, Upkeep handle) {
  auto queue = [this, handle = std::move(handle)](const Caller& caller, BytesView body) mutable {
    return queue_upkeep(handle, Bytes(body), caller.gives_up);
  };
  routes_.insert_or_assign(name, Route{roles, std::move(queue)});
}

os::Task<Bytes> Server::queue_upkeep(Upkeep& handle, Bytes body, os::Time gives_up) {
  if (upkeep_bytes_ >= kMostUpkeepBytes) fail(Cause::kUnavailable, "{}", kBehindWithUpkeep);
  const size_t bytes = body.size();
  upkeep_bytes_ += bytes;
  os::Outcome<Bytes> reply = co_await os::attempt(
      upkeep_line_.pass(do_upkeep(handle, std::move(body), loop_.now()), {}, gives_up));
  upkeep_bytes_ -= bytes;
  co_return std::move(*reply);
}

os::Task<Bytes> Server::do_upkeep(Upkeep& handle, Bytes body, os::Time came) {
  co_await os::yield(loop_);
  note_wait(loop_.now() - came);
  co_return handle(body);
}

void Server::note_wait(os::Duration waited) {
  if (waited > kLongWait) behind_until_ = loop_.now() + kLongWait;
}

void Server::admit(const std::string& token, os::Duration waited) {
  gatekeeper_.identify(token, Gatekeeper::Call::kMayBringTheTime);
  note_wait(waited);
}

os::Task<Bytes> Server::answer(std::string token, Bytes request, os::Duration waited) {
  note_wait(waited);
  try {
    const auto [name, message, timeout] = detail::open_request(request);
    // Only a server that is behind checks, since the kernel tells the wait to a few milliseconds.
    if (timeout && waited > std::max(*timeout, kLongWait))
      co_return encode_error(Cause::kUnavailable, "the server came to this request too late");
    Caller caller = gatekeeper_.identify(token, kind_of_call(name));
    caller.arrived = loop_.now() - waited;
    if (timeout) caller.gives_up = loop_.now() + *timeout - waited;
    if (!rate_limit_.admit(caller.token_id, kPeople.has(caller.role) ? kCostForPeople : 1)) {
      fail(Cause::kUnavailable, "the token of '{}' has made too many calls; slow down",
           printable(caller.name));
    }
    const auto route = routes_.find(name);
    if (route == routes_.end()) {
      fail(Cause::kInvalid, "this server does not know the call '{}'; check its role and version",
           printable(name));
    }
    caller.require(route->second.roles, "call " + route->first);
    os::Task<Bytes> handling = route->second.handle(std::move(caller), message);
    Bytes().swap(request);
    Bytes reply = co_await handling;
    limits::check_bytes("the answer", reply.size(), limits::kMessageBytes);
    co_return reply;
  } catch (const Error& error) {
    co_return encode_error(error.cause(), error.what());
  } catch (const std::exception& error) {
    co_return encode_error(Cause::kInternal, error.what());
  }
}

}  // namespace tickrec::protocol
