#include "protocol/rpc.hpp"

#include <cstring>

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
// In a reply, the same field carries the server's condition.
struct Stamp {
  uint16_t lag_ms;
  uint8_t load;
  uint8_t stalled;
};
constexpr size_t kStampOffset = 1 + kTimeoutTag.size();
constexpr std::string_view kBusyWords = "too busy";
// No server that keeps up leaves a request unread for this long.
constexpr os::Duration kLongWait = std::chrono::seconds(1);
// Each recorder has one report in flight, so this is far more than any fleet needs.
constexpr size_t kMostUpkeepWaiting = 20'000;
constexpr uint64_t kMostUpkeepBytes = 256 * limits::kMiB;
constexpr const char* kBehindWithUpkeep = "this server is too busy, and is behind with its upkeep";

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

Bytes blank_reply() { return Bytes(1, kSuccess).append(kTimeoutTag).append(sizeof(Stamp), '\0'); }

// One of release 0.3.0 has none.
bool has_stamp(BytesView frame) {
  return frame.size() >= kStampOffset + sizeof(Stamp) && frame[0] == kSuccess &&
         frame.substr(1).starts_with(kTimeoutTag);
}

os::Condition condition_in(BytesView frame) {
  if (!has_stamp(frame)) return {};
  const auto stamp = ByteReader(frame.substr(kStampOffset)).fixed<Stamp>();
  return {std::chrono::milliseconds(stamp.lag_ms), stamp.load, stamp.stalled != 0};
}

bool says_busy(BytesView frame) {
  return frame.starts_with(static_cast<char>(Cause::kUnavailable)) &&
         frame.find(kBusyWords) != BytesView::npos;
}

// The parts of a Host that a call needs. A probe may outlive the Host that it came from.
struct Line {
  os::Loop& loop;
  os::Network& network;
  os::Budget& budget;
  os::Detector& detector;
};

Line line_of(os::Host& host) { return {host.loop, host.network, host.budget, host.detector}; }

os::Task<Bytes> call_on(Line line, os::Address to, Bytes request, os::Duration timeout,
                        os::Lane lane) {
  os::Detector::Call call(line.detector, to, lane);
  if (call.is_first_contact() && lane == os::Lane::kUpkeep) {
    co_await line.budget.wait_to_connect();
  } else if (call.is_first_contact()) {
    line.budget.note_connection();
  }
  const os::Time sent_at = line.loop.now();
  os::Task<Bytes> calling = line.network.call(std::move(to), std::move(request), timeout, lane);
  os::Outcome<Bytes> frame = co_await os::attempt(std::move(calling));
  if (!frame) {
    if (frame.error().cause() == Cause::kDenied) call.note_refusal(false);
    // A peer that is known to be silent, or whose machine refuses at once, is no sign of overload.
    if (frame.error().cause() == Cause::kUnavailable && call.note_no_reply(sent_at) &&
        line.loop.now() - sent_at >= std::min(timeout, os::kDeadPath))
      line.budget.note_overload();
    throw Error(frame.error());
  }
  if (frame->starts_with(kSuccess)) {
    call.note_answer(condition_in(*frame));
    line.budget.note_answer();
  } else {
    const bool busy = says_busy(*frame);
    call.note_refusal(busy);
    if (busy) line.budget.note_overload();
  }
  co_return std::move(*frame);
}

// A server that does not know the call still answers.
os::Task<> probe(Line line, os::Address peer, os::Duration timeout) {
  Bytes request = detail::encode_request(Ping(), timeout);
  co_await call_on(line, std::move(peer), std::move(request), timeout, os::Lane::kUrgent);
}

}  // namespace

os::Task<Bytes> exchange(os::Host& host, os::Address to, Bytes request, os::Duration timeout,
                         os::Lane lane) {
  return call_on(line_of(host), std::move(to), std::move(request), timeout, lane);
}

os::Task<> until_silent(os::Host& host, os::Address peer, os::Duration least) {
  return host.detector.until_silent(peer, least, std::bind_front(probe, line_of(host), peer));
}

void fail_busy(std::string_view with) {
  fail(Cause::kUnavailable, "the server is {} with {}; try again", kBusyWords, with);
}

bool is_busy(const Error& error) {
  return error.cause() == Cause::kUnavailable &&
         std::string_view(error.what()).find(kBusyWords) != std::string_view::npos;
}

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
  Bytes frame = blank_reply();
  reply.AppendToString(&frame);
  return frame;
}

Bytes detail::encode_reply(BytesView serialised) { return blank_reply().append(serialised); }

BytesView detail::open_reply(BytesView frame) {
  ByteReader in(frame);
  const auto status = in.fixed<uint8_t>();
  if (status != kSuccess) throw Error(static_cast<Cause>(status), std::string(in.rest()));
  return has_stamp(frame) ? frame.substr(kStampOffset + sizeof(Stamp)) : in.rest();
}

Gateways::Gateways(os::Host& host, std::vector<os::Address> addresses, Hedging hedging)
    : host_(host), addresses_(std::move(addresses)), preferred_(host.random()), hedging_(hedging) {}

std::vector<os::Address> Gateways::in_turn() const {
  std::vector<os::Address> addresses;
  for (const size_t place : silent_last(host_.detector, addresses_, preferred_))
    addresses.push_back(addresses_[place]);
  return addresses;
}

os::Task<Bytes> Gateways::ask(Bytes request, os::Duration timeout, os::Duration patience) {
  if (addresses_.empty()) {
    fail(Cause::kUnavailable,
         "no gateway is known; start a cluster with 'tickrec up', or name one with --config");
  }
  const os::Time deadline = host_.loop.now() + timeout;
  const std::vector<os::Address> addresses = addresses_;  // They may be set anew meanwhile.
  std::set<std::string> failed;
  const std::function<os::Task<Bytes>(size_t)> ask_one = [&](size_t place) {
    return checked(exchange(host_, addresses[place], request, deadline - host_.loop.now()), failed);
  };
  auto asking = ask_any(host_, addresses, ask_one, patience, hedging_, preferred_);
  auto [place, outcome] = co_await asking;
  // One may say that nothing was changed, and another that something may have been.
  if (!outcome && outcome.error().cause() == Cause::kUnavailable)
    fail(Cause::kUnavailable, "no gateway could answer: {}", fmt::join(failed, ". Another: "));
  preferred_ = place;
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

void Server::stamp(Bytes& reply) const {
  os::Condition condition{.lag = loop_.lag()};
  if (describe_) describe_(condition);
  const auto lag_ms = std::min<int64_t>(condition.lag / std::chrono::milliseconds(1), UINT16_MAX);
  const Stamp stamp{static_cast<uint16_t>(lag_ms), condition.load, condition.stalled};
  TICKREC_ASSERT(has_stamp(reply));
  std::memcpy(&reply[kStampOffset], &stamp, sizeof stamp);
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
  loop_.note_lag(waited);
  try {
    const auto [name, message, timeout] = detail::open_request(request);
    // Only a server that is behind checks, since the kernel tells the wait to a few milliseconds.
    if (timeout && waited > std::max(*timeout, kLongWait))
      co_return encode_error(Cause::kUnavailable,
                             "the server is too busy, and came to this request too late");
    Caller caller = gatekeeper_.identify(token, kind_of_call(name));
    caller.arrived = loop_.now() - waited;
    if (timeout) caller.gives_up = loop_.now() + *timeout - waited;
    if (!rate_limit_.admit(caller.token_id,
                           kPeopleAndViewers.has(caller.role) ? kCostForPeople : 1)) {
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
    stamp(reply);
    co_return reply;
  } catch (const Error& error) {
    co_return encode_error(error.cause(), error.what());
  } catch (const std::exception& error) {
    co_return encode_error(Cause::kInternal, error.what());
  }
}

}  // namespace tickrec::protocol
