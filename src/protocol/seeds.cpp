#include "protocol/seeds.hpp"

#include <algorithm>
#include <set>
#include <span>

#include "base/prefix.hpp"
#include "protocol/recorder.pb.h"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;

// A seed is silent after twice this. A first connection takes 65 ms at p99 on small machines.
constexpr os::Duration kTimeToPing = 75ms;
constexpr unsigned kMostAnswers = 4;
// By then a hop that was late because it is silent has been tested, and is left out of the route.
constexpr os::Duration kTimeToGoRoundSilence = 1700ms;
constexpr int kMostAskedDirectly = 16;
constexpr os::Duration kTimeToAskDirectly = 250ms;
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

bool is_too_slow(const Find::Reply& reply) {
  return reply.late() && !reply.cut_off() && reply.findings().matches().empty();
}

// Against kMostAnswers. If the registrars are slow, each further seed makes them slower.
unsigned weight_of(const Find::Reply& reply) { return reply.late() ? 2 : 1; }
unsigned weight_of(const Message&) { return 1; }

template <typename Reply>
os::Task<std::optional<Reply>> as_event(os::Task<Reply> call) {
  co_return co_await call;
}

template <typename Reply>
os::Task<std::optional<Reply>> silence_of(os::Host& host, os::Address recorder) {
  co_await until_silent(host, std::move(recorder), kTimeToPing);
  co_return std::nullopt;
}

}  // namespace

Seeds::Seeds(os::Host& host, std::vector<os::Address> addresses, unsigned copies,
             const os::Path& cache)
    : host_(host),
      addresses_(std::move(addresses)),
      copies_(copies),
      remembered_(host, cache, addresses_),
      stand_in_(remembered_.draw()) {
  std::ranges::shuffle(addresses_, host.random);
  if (stand_in_.empty()) return;
  const bool is_seed = std::erase(addresses_, stand_in_) > 0;
  addresses_.insert(addresses_.begin(), stand_in_);
  if (is_seed) stand_in_.clear();
}

std::vector<os::Address> Seeds::share_first_contacts() {
  if (addresses_.size() <= kFew || !stand_in_.empty()) return {};
  shares_first_contacts_ = true;
  return {addresses_.begin(), addresses_.begin() + 2};
}

// Only the contact is made twice, since a question costs the fleet ten calls (rule 39).
os::Task<> Seeds::put_quicker_first() {
  os::Group<os::Address, Ping::Reply> pings(host_.loop);
  for (const os::Address& seed : std::span(addresses_).first(2))
    pings.add(seed, call(host_, seed, Ping(), kTimeForOtherSeeds));
  const os::Time deadline =
      host_.loop.now() + host_.detector.patience(addresses_[0], 2 * kTimeToPing);
  while (auto finished = co_await pings.next(deadline)) {
    if (!finished->outcome) continue;
    if (finished->key == addresses_[1]) std::swap(addresses_[0], addresses_[1]);
    co_return;
  }
  // Unless they are only far away, others will do better.
  if (std::ranges::all_of(std::span(addresses_).first(2), [this](const os::Address& seed) {
        return host_.network.round_trip(seed) == 0s;
      }))
    std::ranges::rotate(addresses_, addresses_.begin() + 2);
}

// One that is only remembered may have left the fleet.
bool Seeds::may_another_do_better(const os::Address& asked, const Find::Reply& reply) const {
  return std::ranges::none_of(reply.findings().matches(), exists) &&
         (reply.late() || reply.cut_off() || asked == stand_in_);
}

// Those that it names are asked from here.
bool Seeds::may_another_do_better(const os::Address&, const Survey::Reply& reply) {
  const Findings& found = reply.findings();
  return found.answered() < found.silent() &&
         std::cmp_greater(found.silent(), std::min(found.named_silent_size(), kMostAskedDirectly));
}

// One that has just started, or is cut off, answers at once and unconfirmed.
bool Seeds::may_another_do_better(const os::Address&, const GetStanding::Reply& reply) {
  return !reply.confirmed();
}

template <typename Request>
os::Task<typename Request::Reply> Seeds::ask(Request request, os::Duration time) {
  using Reply = typename Request::Reply;
  if (std::exchange(shares_first_contacts_, false)) co_await put_quicker_first();
  const os::Time deadline = host_.loop.now() + time + kTimeForOtherSeeds;
  std::vector<os::Address> unasked;
  for (const size_t place : silent_last(host_.detector, addresses_))
    unasked.insert(unasked.begin(), addresses_[place]);
  os::Group<os::Address, std::optional<Reply>> events(host_.loop);
  std::set<os::Address> open;
  os::Address awaited;
  std::optional<Reply> doubtful;
  for (unsigned answers = 0; answers < kMostAnswers;) {
    if (awaited.empty() && !unasked.empty() && host_.loop.now() + time < deadline) {
      awaited = std::move(unasked.back());
      unasked.pop_back();
      open.insert(awaited);
      events.add(awaited, as_event(call(host_, awaited, request, deadline - host_.loop.now())));
      if (!unasked.empty() || doubtful) events.add(awaited, silence_of<Reply>(host_, awaited));
    }
    if (open.empty() || (awaited.empty() && doubtful)) break;
    auto event = co_await events.next();
    const os::Address& from = event->key;
    if (from == awaited) awaited.clear();
    if (!event->outcome) {
      open.erase(from);
      if (event->outcome.error().cause() == Cause::kDenied && from != stand_in_)
        throw Error(event->outcome.error());
    } else if (std::optional<Reply>& reply = *event->outcome) {
      open.erase(from);
      if (!may_another_do_better(from, *reply)) {
        const auto place = std::ranges::find(addresses_, from);
        std::rotate(addresses_.begin(), place, std::next(place));
        co_return std::move(*reply);
      }
      answers += weight_of(*reply);
      doubtful = std::move(reply);
    }
  }
  if (doubtful) co_return std::move(*doubtful);
  fail(Cause::kUnavailable, "none of the recorders asked could look it up; see 'tickrec status'");
}

// Fewer than `copies` silent recorders hide nothing that was saved.
os::Task<> Seeds::ask_the_silent(Subject subject, Findings& surveyed) {
  if (surveyed.silent() < copies_ || surveyed.named_silent_size() > kMostAskedDirectly) co_return;
  Find request;
  *request.mutable_subject() = std::move(subject);
  request.set_only_here(true);
  os::Group<os::Address, Find::Reply> calls(host_.loop);
  auto& silent = *surveyed.mutable_named_silent();
  for (const RecorderInfo& recorder : silent) {
    const os::Duration time = host_.detector.patience(recorder.address(), kTimeToAskDirectly);
    calls.add(recorder.address(), call(host_, recorder.address(), request, time));
  }
  while (auto finished = co_await calls.next()) {
    if (!finished->outcome) continue;
    Findings more;
    *more.mutable_matches() = finished->outcome->findings().matches();
    merge(surveyed, more);
    if (!finished->outcome->only_here() || finished->outcome->findings().answered() == 0) continue;
    silent.erase(std::ranges::find(silent, finished->key, &RecorderInfo::address));
    surveyed.set_silent(surveyed.silent() - 1);
    surveyed.set_answered(surveyed.answered() + 1);
  }
}

os::Task<Find::Reply> Seeds::ask_registrars(Subject subject) {
  Find request;
  *request.mutable_subject() = subject;
  request.set_wants_members(remembered_.is_stale());
  Find::Reply reply = co_await ask(request, {});
  if (request.wants_members()) {
    remembered_.replace({reply.members().begin(), reply.members().end()});
  } else if (!stand_in_.empty() && host_.detector.health(stand_in_) == os::Health::kSilent) {
    remembered_.replace({});
  }
  Findings& found = *reply.mutable_findings();
  if (std::ranges::none_of(found.matches(), exists))
    co_await ask_the_silent(std::move(subject), found);
  keep_existing(found);
  co_return reply;
}

os::Task<Findings> Seeds::find(Subject subject, os::Task<Findings> catalogue) {
  require_digits(subject);
  const os::Time start = host_.loop.now();
  Find::Reply registered = co_await ask_registrars(subject);
  Findings found = registered.findings();
  const bool all_heard = is_survey(found) && silent_in(found, copies_) == 0;
  if (found.matches_size() == 1 || (all_heard && found.matches_size() > 1)) co_return found;

  os::Outcome<Findings> known = co_await os::attempt(std::move(catalogue));
  if (known && !known->matches().empty() && found.matches().empty()) {
    *found.mutable_matches() = known->matches();
    co_return found;
  }
  if (is_too_slow(registered)) {
    co_await os::sleep_until(host_.loop, start + kTimeToGoRoundSilence);
    registered = co_await ask_registrars(subject);
    if (is_too_slow(registered))
      fail(Cause::kUnavailable, "the recorders are too slow to look it up; try again");
    found = registered.findings();
    if (found.matches_size() == 1) co_return found;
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
    found = (co_await ask_registrars(subject)).findings();
  }
  keep_existing(found);
  co_return found;
}

os::Task<Findings> Seeds::survey(Subject subject, std::chrono::milliseconds time) {
  if (!may_survey_) fail(Cause::kUnavailable, "it is not worth asking every recorder");
  Survey request;
  *request.mutable_subject() = subject;
  request.set_time_ms(time.count());
  Survey::Reply reply = co_await ask(std::move(request), time);
  co_await ask_the_silent(std::move(subject), *reply.mutable_findings());
  co_return std::move(*reply.mutable_findings());
}

os::Task<GetStanding::Reply> Seeds::ask_ledger(GetStanding request) {
  auto standing = co_await os::attempt(ask(std::move(request), {}));
  co_return standing ? std::move(*standing) : GetStanding::Reply();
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
