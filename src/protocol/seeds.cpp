#include "protocol/seeds.hpp"

#include <algorithm>

#include "base/prefix.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;

// A first connection takes 65 ms at p99 on a fleet of small machines, and the hops a few each.
constexpr os::Duration kFindPatience = 150ms;
constexpr os::Duration kTimeForOtherSeeds = 3s;
// These three keep the answer to a mistyped id under a second, and its cost small.
constexpr unsigned kFewRecorders = 20;
constexpr std::chrono::milliseconds kQuickSurvey = 400ms;
constexpr os::Duration kTimeToRegister = 200ms;

void require_digits(const Subject& subject) {
  if (subject.prefix().empty()) fail(Cause::kInvalid, "the id is empty");
  if (subject.kind() == Subject::MARK) std::ignore = Prefix<MarkId>(subject.prefix());
  std::ignore = Prefix<SessionId>(subject.prefix());
}

void keep_existing(Findings& findings) {
  auto& matches = *findings.mutable_matches();
  matches.erase(std::remove_if(matches.begin(), matches.end(), std::not_fn(exists)), matches.end());
}

os::Task<bool> confirm_standing(os::Task<GetStanding::Reply> asking, GetStanding::Reply& best) {
  const GetStanding::Reply standing = co_await asking;
  if (!best.confirmed()) best = standing;
  if (!standing.confirmed()) fail(Cause::kUnavailable, "it is not confirmed");
  co_return true;
}

}  // namespace

template <typename Request>
os::Task<Findings> Seeds::ask(Request request, os::Duration patience) {
  auto reply = co_await os::attempt(any_.call(request, patience + kTimeForOtherSeeds, patience));
  if (reply) co_return std::move(*reply->mutable_findings());
  if (reply.error().cause() == Cause::kDenied) throw Error(reply.error());
  fail(Cause::kUnavailable, "none of the recorders asked could look it up; see 'tickrec status'");
}

os::Task<Findings> Seeds::ask_registrars(Subject subject) {
  Find request;
  *request.mutable_subject() = std::move(subject);
  Findings found = co_await ask(std::move(request), kFindPatience);
  keep_existing(found);
  co_return found;
}

os::Task<Findings> Seeds::find(Subject subject, os::Task<Findings> catalogue) {
  require_digits(subject);
  const os::Time start = host_.loop.now();
  Findings found = co_await ask_registrars(subject);
  const bool all_heard = is_survey(found) && silent_in(found, copies_) == 0;
  if (found.matches_size() == 1 || (all_heard && found.matches_size() > 1)) co_return found;

  os::Outcome<Findings> known = co_await os::attempt(std::move(catalogue));
  if (known && !known->matches().empty() && found.matches().empty()) {
    *found.mutable_matches() = known->matches();
    co_return found;
  }
  if (!known) {
    const std::optional<Findings> surveyed = all_heard ? std::optional(found) : std::nullopt;
    co_return co_await survey_and_ask_ledger(subject, surveyed);
  }
  if (all_heard) co_return found;
  if (!found.matches().empty()) {
    found = co_await survey(subject, kSurveyAfterMiss);
  } else if (is_survey(found) || known->answered() + known->silent() <= kFewRecorders ||
             subject.prefix().size() >= 2 * MarkId::kSize) {
    if (!is_survey(found)) found = co_await survey(subject, kQuickSurvey);
    // Those that the gateway hears are only slow.
    if (found.matches().empty() && found.answered() < known->answered())
      found = co_await survey(subject, kSurveyAfterMiss);
  } else if (host_.loop.now() < start + kTimeToRegister) {
    co_await os::sleep_until(host_.loop, start + kTimeToRegister);
    found = co_await ask_registrars(subject);
  }
  keep_existing(found);
  co_return found;
}

os::Task<Findings> Seeds::survey(Subject subject, std::chrono::milliseconds time) {
  Survey request;
  *request.mutable_subject() = std::move(subject);
  request.set_time_ms(time.count());
  return ask(std::move(request), time + kFindPatience);
}

// One that has just started, or is cut off, answers at once and unconfirmed. Another may do better.
os::Task<GetStanding::Reply> Seeds::ask_ledger(GetStanding request) {
  constexpr size_t kMostAsked = 4;
  GetStanding::Reply best;
  if (empty()) co_return best;
  std::vector<os::Address> seeds = any_.in_turn();
  seeds.resize(std::min(seeds.size(), kMostAsked));
  const std::function<os::Task<bool>(size_t)> ask_one = [&](size_t turn) {
    return confirm_standing(call(host_, seeds[turn], request, kTimeForOtherSeeds), best);
  };
  co_await ask_any(host_, seeds, ask_one, kFindPatience, Hedging::kIfSlow);
  co_return best;
}

os::Task<GetStanding::Reply> Seeds::standing_of(Bytes mark) {
  GetStanding request;
  request.set_mark(std::move(mark));
  return ask_ledger(std::move(request));
}

os::Task<Findings> Seeds::survey_and_ask_ledger(Subject subject, std::optional<Findings> surveyed) {
  os::Group<bool, GetStanding::Reply> ledger(host_.loop);
  GetStanding request;
  request.set_prefix(subject.prefix());
  if (subject.kind() != Subject::SESSION && subject.prefix().size() <= 2 * MarkId::kSize)
    ledger.add(true, ask_ledger(request));
  const os::Time deadline = host_.loop.now() + kQuickSurvey;
  if (!surveyed) surveyed = co_await survey(subject, kSurveyAfterMiss);
  keep_existing(*surveyed);
  if (!surveyed->matches().empty()) co_return *surveyed;
  // It may be lost, or purged.
  if (auto known = co_await ledger.next(deadline)) {
    for (const Bytes& id : known->outcome->marks()) surveyed->add_matches()->set_id(id);
  }
  co_return *surveyed;
}

const Match& only_match(const Findings& findings, const Subject& subject, unsigned silent) {
  if (findings.matches_size() == 1) return findings.matches(0);
  if (findings.matches_size() > 1) {
    fail(Cause::kInvalid, "{} could mean {} or {}; give more digits", subject.prefix(),
         to_hex(findings.matches(0).id()), to_hex(findings.matches(1).id()));
  }
  const char* const what = subject.kind() == Subject::SESSION ? "session" : "mark";
  if (silent == 0)
    fail(Cause::kNotFound, "there is no {0} {1}; 'tickrec {0}s' lists them", what,
         subject.prefix());
  if (!is_survey(findings)) {
    fail(Cause::kUnavailable,
         "no {0} {1} is known, though one that is only seconds old may not be; 'tickrec {0}s' "
         "lists them",
         what, subject.prefix());
  }
  fail(Cause::kUnavailable,
       "no {} {} is known, but {} of the recorders cannot be heard; see 'tickrec status'", what,
       subject.prefix(), silent);
}

}  // namespace tickrec::protocol
