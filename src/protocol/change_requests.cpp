#include "protocol/change_requests.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;

constexpr int kTries = 12;

}  // namespace

template <typename Request>
os::Task<typename Request::Reply> ChangeRequests::send_once(Request request) {
  request.set_nonce(host_.random());
  GetVersion question;
  question.set_for_marks(!std::is_same_v<Request, Drain>);
  os::Outcome<GetVersion::Reply> current = co_await os::attempt(gateways_.call(question));
  // It would release marks for good, with no bin.
  if (!current && current.error().cause() == Cause::kInvalid)
    fail(Cause::kUnavailable, "nothing was changed: a gateway has yet to be upgraded");
  const uint64_t version = current->as_of().version();
  if (!request.has_version()) request.set_version(version);
  os::Outcome<typename Request::Reply> reply = co_await os::attempt(gateways_.call(request));
  // Each gateway speaks only for itself, and one that did not answer may have made the change.
  if (!reply && reply.error().cause() == Cause::kUnavailable)
    fail(Cause::kUnavailable, "it may or may not have taken effect, since {}",
         reply.error().what());
  co_return std::move(*reply);
}

template <typename Request>
os::Task<typename Request::Reply> ChangeRequests::send_until_unchanged(Request request) {
  typename Request::Reply reply;
  for (int tries = 1;; ++tries) {
    const typename Request::Reply more = co_await send_once(request);
    reply.MergeFrom(more);
    if (reply.changed().empty() || request.has_version() || tries == kTries) co_return reply;
    request.clear_marks();
    for (const Bytes& mark : reply.changed()) request.add_marks(to_hex(mark));
    reply.clear_changed();
  }
}

os::Task<EditMark::Reply> ChangeRequests::send(EditMark request) {
  const bool is_conditional = request.has_version() || !request.was().empty();
  Backoff backoff(5ms, 200ms);
  for (int tries = 1;; ++tries) {
    os::Outcome<EditMark::Reply> reply = co_await os::attempt(send_once(request));
    if (reply || reply.error().cause() != Cause::kRefused || is_conditional || tries == kTries)
      co_return std::move(*reply);
    co_await backoff.wait(host_);
  }
}

os::Task<ReleaseMarks::Reply> ChangeRequests::send(ReleaseMarks request) {
  return send_until_unchanged(std::move(request));
}

os::Task<ReleaseMatching::Reply> ChangeRequests::send(ReleaseMatching request) {
  return send_once(std::move(request));
}

os::Task<RestoreMarks::Reply> ChangeRequests::send(RestoreMarks request) {
  return send_until_unchanged(std::move(request));
}

os::Task<Drain::Reply> ChangeRequests::send(Drain request) { return send_once(std::move(request)); }

}  // namespace tickrec::protocol
