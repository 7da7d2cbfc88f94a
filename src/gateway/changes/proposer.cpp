#include "gateway/changes/proposer.hpp"

#include "gateway/index/timing.hpp"
#include "ledger/change_form.hpp"
#include "ledger/rows.hpp"

namespace tickrec::gateway {
namespace {

using ledger::Answer;

// The ledger's time at a receipt is known only to within the question that fetched it. No sender
// has given up after this long, so whatever came meanwhile was at the same time as its request.
constexpr os::Duration kMostDoubt = 100ms;
constexpr size_t kRequestIdBytes = 16;

Cause cause_of(Answer::Refusal refusal) {
  switch (refusal) {
    case Answer::MALFORMED:
    case Answer::TOO_MANY_EDITS:
      return Cause::kInvalid;
    case Answer::TOKEN_REVOKED:
    case Answer::TOKEN_EXPIRED:
      return Cause::kDenied;
    case Answer::UPGRADING:
      return Cause::kUnavailable;
    case Answer::RELEASED:
    case Answer::NO_SUCH_MEMBER:
      return Cause::kNotFound;
    default:
      return Cause::kRefused;
  }
}

}  // namespace

SeenVersion::SeenVersion(const os::Loop& clock, const LedgerFeed& feed, const Receipt& receipt,
                         std::optional<uint64_t> named, uint64_t first_later)
    : version_(named.value_or(feed.version_at(receipt.arrived))),
      // What a confirmed feed lacks is later, even if a new leader gives it an earlier time.
      first_later_(std::min(first_later, feed.version() + 1)) {
  if (named) return;
  // Ledger time never runs fast, so what it calls older than the receipt is.
  const os::Duration doubt = std::min(clock.now() - receipt.taken_up, kMostDoubt);
  const uint64_t now_ms = feed.clock().time_ms() + 1;
  received_by_ms_ =
      now_ms - std::min<uint64_t>(now_ms, (clock.now() - receipt.arrived - doubt) / 1ms);
  if (receipt.most_time_ms <= received_by_ms_ + kMostDoubt / 1ms) timed_at_ = feed.timed_at();
}

void SeenVersion::consider(uint64_t version, uint64_t time_ms) {
  if (version >= first_later_) return;
  newest_in_doubt_ = std::max(newest_in_doubt_, version);
  if (time_ms < received_by_ms_) version_ = std::max(version_, version);
}

Receipt Proposer::receive(const protocol::Caller& caller) const {
  const os::Time now = host_.loop.now();
  const os::Time arrived = std::min(caller.arrived, now);
  return {caller, arrived, now, feed_.most_time_ms_at(arrived)};
}

void Proposer::sign(ledger::Change& change, const protocol::Caller& caller, uint64_t nonce) const {
  change.set_by(caller.name);
  Bytes named = change.SerializeAsString();
  ByteWriter(named).fixed(nonce != 0 ? nonce : uint64_t{host_.random()});
  change.set_request(format::object_id(named).bytes().substr(0, kRequestIdBytes));
  change.set_token_id(caller.token_id);
  change.set_token_expires_unix_ms(caller.expires_unix_ms);
}

os::Task<> Proposer::prepare() {
  const os::Outcome<> confirmed = co_await os::attempt(feed_.confirm());
  if (!confirmed) fail(Cause::kUnavailable, "nothing was changed: {}", confirmed.error().what());
}

os::Task<> Proposer::prepare_for_marks() {
  const auto require_upgraded = [this] {
    if (const protocol::RecorderInfo* old = index_.yet_to_be_upgraded())
      fail(Cause::kUnavailable, "nothing was changed: {}", ledger::why_awaited(*old));
  };
  require_upgraded();
  co_await prepare();
  require_upgraded();
}

os::Task<Answer> Proposer::propose(ledger::Change change, std::vector<Bytes> given_up) {
  ledger::check_form(change);
  index_.require_sound_since(index_.fresh_starts());
  const os::Time sent = host_.loop.now();
  const uint64_t version_then = feed_.version();
  os::Task<ledger::Client::Changed> changing = feed_.client().change(
      change.SerializeAsString(), ledger::Client::kTimeout, std::move(given_up));
  os::Outcome<ledger::Client::Changed> changed = co_await os::attempt(std::move(changing));
  if (!changed) {
    fail(Cause::kUnavailable, "the change is not confirmed, and may yet take effect: {}",
         changed.error().what());
  }
  const auto answer = format::parse<Answer>(changed->answer, "the ledger's answer");
  if (answer.forgotten()) {
    fail(Cause::kUnavailable,
         "the ledger is too full to remember its refusal, so a repeat may yet take effect: {}",
         answer.why());
  }
  if (answer.refusal() != Answer::NONE) throw Error(cause_of(answer.refusal()), answer.why());
  // A repeat has the version of its first answer.
  if (!change.request().empty() && answer.version() > version_then)
    proposed_.add(sent, answer.version());
  co_await os::attempt(feed_.reach(changed->entry));
  co_return answer;
}

}  // namespace tickrec::gateway
