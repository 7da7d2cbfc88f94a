#include "gateway/hooks/sender.hpp"

#include "gateway/hooks/payload.hpp"
#include "gateway/hooks/retry_after.hpp"
#include "gateway/hooks/signature.hpp"

namespace tickrec::gateway {
namespace {

constexpr uint64_t kReplyBytes = 16 * limits::kKiB;  // It is read only to keep the connection.

Attempt::Kind kind_of(int status) {
  switch (status) {
    case 410:
      return Attempt::Kind::kGone;
    case 401:
    case 403:
    case 404:
    case 405:
    case 408:
    case 429:
    case 502:
    case 503:
    case 504:
      return Attempt::Kind::kDown;
    default:
      return status >= 400 ? Attempt::Kind::kRefused : Attempt::Kind::kDown;
  }
}

Attempt failure_in(const http::Reply& reply, int64_t now_unix_ms) {
  Attempt attempt{kind_of(reply.status), reply.status,
                  fmt::format("the receiver answered {}", reply.status)};
  if (reply.status / 100 == 3) attempt.why += ", and redirects are not followed";
  attempt.retry_after_ms = retry_after_ms(reply, now_unix_ms);
  return attempt;
}

}  // namespace

os::Task<Attempt> Sender::send(const Bytes& hook_id, const protocol::Hook& hook,
                               const ledger::Deliveries::Item& item) const {
  http::Call call{.method = "POST",
                  .url = hook.url(),
                  .body = payload(item, hook.format(), page_),
                  .timeout = kTimeout,
                  .reply_bytes = kReplyBytes};
  call.headers =
      signed_headers(event_id(hook_id, item.event()), clock_.unix_ms(), call.body, hook.secret());
  call.headers["Content-Type"] = "application/json";
  os::Task<http::Reply> sending = web_.send(std::move(call));
  os::Outcome<http::Reply> reply = co_await os::attempt(std::move(sending));
  Attempt attempt;
  if (!reply) {
    attempt.why = reply.error().what();
  } else if (reply->ok()) {
    attempt = {Attempt::Kind::kDelivered, reply->status};
  } else {
    attempt = failure_in(*reply, clock_.unix_ms());
  }
  co_return attempt;
}

}  // namespace tickrec::gateway
