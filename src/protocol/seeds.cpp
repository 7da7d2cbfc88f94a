#include "protocol/seeds.hpp"

#include <algorithm>

#include "base/prefix.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;

// A first connection takes 65 ms at p99 on a fleet of small machines, and the hops a few each.
constexpr os::Duration kFindPatience = 150ms;
constexpr os::Duration kTimeForOtherSeeds = 3s;

void require_digits(const Subject& subject) {
  if (subject.prefix().empty()) fail(Cause::kInvalid, "the id is empty");
  if (subject.kind() == Subject::MARK) std::ignore = Prefix<MarkId>(subject.prefix());
  std::ignore = Prefix<SessionId>(subject.prefix());
}

void keep_existing(Findings& findings) {
  auto& matches = *findings.mutable_matches();
  matches.erase(std::remove_if(matches.begin(), matches.end(), std::not_fn(exists)), matches.end());
}

}  // namespace

template <typename Request>
os::Task<Findings> Seeds::ask(Request request, os::Duration patience) {
  auto reply = co_await os::attempt(any_.call(request, patience + kTimeForOtherSeeds, patience));
  if (reply) co_return std::move(*reply->mutable_findings());
  if (reply.error().cause() == Cause::kDenied) throw Error(reply.error());
  // A recorder of an older version does not know the call.
  fail(Cause::kUnavailable, "none of the recorders asked could look it up; see 'tickrec status'");
}

os::Task<Findings> Seeds::find(Subject subject) {
  require_digits(subject);
  Find request;
  *request.mutable_subject() = subject;
  Findings found = co_await ask(std::move(request), kFindPatience);
  const bool all_heard = is_survey(found) && silent_in(found, copies_) == 0;
  if (!all_heard && std::ranges::count_if(found.matches(), exists) != 1)
    found = co_await survey(std::move(subject), kSurveyAfterMiss);
  keep_existing(found);
  co_return found;
}

os::Task<Findings> Seeds::survey(Subject subject, std::chrono::milliseconds time) {
  Survey request;
  *request.mutable_subject() = std::move(subject);
  request.set_time_ms(time.count());
  return ask(std::move(request), time + kFindPatience);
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
  fail(Cause::kUnavailable,
       "no {} {} is known, but {} of the recorders cannot be heard; see 'tickrec status'", what,
       subject.prefix(), silent);
}

}  // namespace tickrec::protocol
