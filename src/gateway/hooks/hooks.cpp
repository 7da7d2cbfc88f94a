#include "gateway/hooks/hooks.hpp"

#include "gateway/hooks/event_names.hpp"
#include "gateway/index/timing.hpp"
#include "http/client/url.hpp"
#include "ledger/hook_rows.hpp"

namespace tickrec::gateway {
namespace {

using protocol::ReadLedger;

constexpr std::chrono::milliseconds kFailingLong = 1min;
constexpr std::chrono::milliseconds kDroppedLately = std::chrono::days(7);

}  // namespace

void Hooks::start_delivering(http::Client& web, std::string page) {
  TICKREC_ASSERT(!sender_);
  sender_.emplace(host_.loop, web, std::move(page));
  courier_.emplace(host_, index_, proposer_, admitter_, *sender_);
}

os::Task<protocol::ListHooks::Reply> Hooks::list() {
  ReadLedger request;
  request.set_stale_will_do(true);
  request.add_ranges()->set_first(Bytes(ledger::kTotalsKey));
  ReadLedger::Range& range = *request.add_ranges();
  range.set_first(Bytes(ledger::kHookRows));
  range.set_end(ledger::end_of(ledger::kHookRows));
  const ReadLedger::Reply read = co_await proposer_.feed().client().read(std::move(request));
  std::map<Bytes, Bytes> rows;
  for (const protocol::LedgerRow& row : read.rows()) rows[row.key()] = row.value();

  protocol::ListHooks::Reply reply;
  reply.set_confirmed(read.confirmed());
  const auto totals = ledger::parse_row<ledger::TotalsRow>(rows[Bytes(ledger::kTotalsKey)]);
  for (const protocol::HookState& state : totals.hooks()) {
    const auto row = ledger::parse_row<ledger::HookRow>(rows[ledger::hook_key(state.id())]);
    protocol::ListHooks::Entry& entry = *reply.add_hooks();
    *entry.mutable_hook() = row.hook();
    entry.mutable_hook()->clear_secret();
    entry.mutable_hook()->set_url(http::origin_of(row.hook().url(), "a hook's URL").text());
    *entry.mutable_state() = state;
    entry.set_added_by(row.added().by());
    entry.set_added_unix_ms(row.added().unix_ms());
  }
  co_return reply;
}

os::Task<protocol::ChangeHook::Reply> Hooks::change(protocol::Caller caller,
                                                    protocol::ChangeHook request) {
  if (request.has_add()) check_hook(request.add());
  co_await admitter_.require_admitted();
  ledger::Change change;
  *change.mutable_hook() = request;
  proposer_.sign(change, caller, request.nonce());
  co_await proposer_.propose(std::move(change));
  co_return protocol::ChangeHook::Reply();
}

os::Task<protocol::TestHook::Reply> Hooks::test(protocol::Caller caller,
                                                protocol::TestHook request) {
  if (!sender_) fail(Cause::kUnavailable, "this gateway sends no events");
  ReadLedger question;
  question.set_stale_will_do(true);
  question.add_ranges()->set_first(ledger::hook_key(request.id()));
  const ReadLedger::Reply read = co_await proposer_.feed().client().read(std::move(question));
  if (read.rows().empty()) {
    fail(read.confirmed() ? Cause::kNotFound : Cause::kUnavailable, "there is no hook {}{}",
         to_hex(request.id()), read.confirmed() ? "" : ", as far as this gateway can tell");
  }
  const auto row = ledger::parse_row<ledger::HookRow>(read.rows(0).value());
  ledger::Deliveries::Item item;
  item.mutable_event()->set_type(protocol::HOOK_TESTED);
  item.mutable_event()->set_by(caller.name);
  item.mutable_event()->set_unix_ms(host_.loop.unix_ms());

  const os::Time began = host_.loop.now();
  const Attempt attempt = co_await sender_->send(request.id(), row.hook(), item);
  protocol::TestHook::Reply reply;
  reply.set_status(attempt.status);
  reply.set_failure(attempt.why);
  reply.set_took_ms((host_.loop.now() - began) / 1ms);
  if (attempt.kind != Attempt::Kind::kDelivered || !read.confirmed()) co_return reply;
  protocol::ChangeHook resume;
  resume.set_id(request.id());
  resume.set_resume(true);
  co_await change(caller, resume);
  co_return reply;
}

void Hooks::warn(protocol::GetStatus::Reply& status) const {
  const int64_t now_unix_ms = proposer_.feed().clock().unix_ms();
  for (const protocol::HookState& hook : index_.hooks()) {
    const std::chrono::milliseconds failing(now_unix_ms - (hook.failure().empty()
                                                               ? hook.waiting_since_unix_ms()
                                                               : hook.failing_since_unix_ms()));
    if (hook.is_gone() || (hook.waiting() > 0 && failing >= kFailingLong)) {
      status.add_warnings(fmt::format("hook {} has been failing for {}; see 'tickrec hook list'",
                                      to_hex(hook.id()), format_duration(failing)));
    }
    if (hook.dropped() > 0 && now_unix_ms - hook.dropped_unix_ms() < kDroppedLately.count()) {
      status.add_warnings(fmt::format("hook {} has lost {} events that it had no room to keep",
                                      to_hex(hook.id()), hook.dropped()));
    }
  }
}

}  // namespace tickrec::gateway
