#include "rerun/sweep/rule_tally.hpp"

#include <ranges>
#include <set>

#include "format/object.hpp"
#include "format/records.hpp"

namespace tickrec::rerun {
namespace {

using google::protobuf::RepeatedPtrField;
using Finding = RuleTally::Progress::Finding;
using Session = RuleTally::Progress::Session;

constexpr uint64_t kMostSecondsInRound = 300;  // Of one session.
constexpr int kMostListed = 20;
// Each time costs the ledger a write of the whole progress.
constexpr int64_t kLookNotedEveryMs = 60'000;
constexpr size_t kMostTextBytes = 1000;

StepSet set_of(const RepeatedPtrField<format::Steps>& ranges) {
  StepSet steps;
  for (const format::Steps& range : ranges) steps.add(format::to_range(range));
  return steps;
}

void store(const StepSet& steps, RepeatedPtrField<format::Steps>& ranges) {
  ranges.Clear();
  for (const StepRange range : steps.ranges()) ranges.Add(format::to_steps(range));
}

Finding finding_of(const Session& session, StepRange steps, std::string_view text) {
  size_t size = std::min(text.size(), kMostTextBytes);
  // Not within a character.
  while (size > 0 && size < text.size() && static_cast<uint8_t>(text[size]) >> 6U == 2) --size;
  Finding finding;
  finding.set_session(session.id());
  finding.set_room(session.room());
  *finding.mutable_steps() = format::to_steps(steps);
  finding.set_text(Bytes(text.substr(0, size)));
  return finding;
}

void list(Finding finding, RepeatedPtrField<Finding>& newest) {
  if (newest.size() >= kMostListed) newest.erase(newest.begin());
  newest.Add(std::move(finding));
}

StepSet stored_steps(const protocol::SessionSummary& summary) {
  StepSet stored = set_of(summary.kept());
  stored.add(set_of(summary.unreachable()));
  return stored;
}

Step step_after(const StepSet& steps) { return steps.empty() ? Step() : steps.last() + 1; }

// The first step that the room is not known to have played.
Step next_step_of(const protocol::SessionSummary& summary) {
  return std::max(step_after(stored_steps(summary)), step_after(steps_not_kept(summary)));
}

}  // namespace

void RuleTally::pass_over(Listing listing) {
  ClosedSessions closed(progress_.closed());
  for (const auto& [id, summary] : listing.sessions) closed.close(id, next_step_of(summary));
  *progress_.mutable_closed() = closed.stored();
  look_at(std::move(listing));
}

void RuleTally::look_at(Listing listing) {
  listed_ = std::move(listing.sessions);
  if (listing.horizon_unix_ms) progress_.set_horizon_unix_ms(*listing.horizon_unix_ms);
  progress_.set_past_horizon(listing.past_horizon);
  ClosedSessions closed(progress_.closed());
  follow_new_sessions(closed);
  for (Session& session : *progress_.mutable_sessions()) {
    if (listing.is_whole || listed_.contains(session.id())) count_unsettled(session);
  }
  close_surplus_sessions(closed);
  forget_unlisted_sessions(closed, listing.is_whole);
  *progress_.mutable_closed() = closed.stored();
}

void RuleTally::note_look(int64_t now_unix_ms, int64_t evicted_until_unix_ms, bool is_whole) {
  const int64_t last_unix_ms = progress_.looked_unix_ms();
  const bool may_have_missed = last_unix_ms != 0 && evicted_until_unix_ms > last_unix_ms;
  if (may_have_missed) {
    auto& unseen = *progress_.mutable_unseen();
    if (unseen.size() >= kMostListed) unseen.erase(unseen.begin());
    Progress::Period& period = *unseen.Add();
    period.set_from_unix_ms(last_unix_ms);
    period.set_until_unix_ms(evicted_until_unix_ms);
    progress_.set_looked_unix_ms(evicted_until_unix_ms);
  }
  if (is_whole && (may_have_missed || now_unix_ms > last_unix_ms + kLookNotedEveryMs))
    progress_.set_looked_unix_ms(std::max(now_unix_ms, progress_.looked_unix_ms()));
}

void RuleTally::follow_new_sessions(ClosedSessions& closed) {
  std::set<Bytes> followed;
  for (const Session& session : progress_.sessions()) followed.insert(session.id());
  for (const auto& [id, summary] : listed_) {
    const std::optional<Step> next = closed.next_step_of(id);
    const bool has_news = !next || *next < next_step_of(summary) || !summary.streaming().empty();
    if (followed.contains(id) || !has_news) continue;
    Session& session = *progress_.add_sessions();
    session.set_id(id);
    session.set_room(summary.session().room());
    if (next && *next > Step()) *session.add_settled() = format::to_steps({Step(), *next - 1});
    closed.reopen(id);
  }
}

void RuleTally::count_unsettled(Session& session) const {
  const auto listed = listed_.find(session.id());
  const protocol::SessionSummary& summary =
      listed == listed_.end() ? protocol::SessionSummary::default_instance() : listed->second;
  const StepSet settled = set_of(session.settled()), stored = stored_steps(summary);
  // The cluster forgets steps that it no longer has.
  StepSet known = steps_not_kept(summary);
  known.add(set_of(session.not_kept()));
  known.add(set_of(session.waiting()));
  store(known.without(stored).without(settled), *session.mutable_not_kept());
  store(stored.without(settled), *session.mutable_waiting());
  session.set_live(!summary.streaming().empty());
}

void RuleTally::close_surplus_sessions(ClosedSessions& closed) {
  auto& sessions = *progress_.mutable_sessions();
  if (sessions.size() <= kMostFollowed) return;
  std::stable_sort(sessions.begin(), sessions.end(), [](const Session& one, const Session& other) {
    return std::tuple(one.live(), !one.waiting().empty(), one.last_round()) <
           std::tuple(other.live(), !other.waiting().empty(), other.last_round());
  });
  Progress::Counts& counts = *progress_.mutable_steps();
  auto session = sessions.begin();
  for (; sessions.end() - session > kMostFollowed && !session->live(); ++session) {
    const StepSet waiting = set_of(session->waiting()), not_kept = set_of(session->not_kept());
    counts.set_not_kept(counts.not_kept() + step_count(not_kept));
    counts.set_uncovered(counts.uncovered() + step_count(waiting));
    for (const StepRange range : waiting.ranges())
      note_uncovered(finding_of(*session, range, "the workers fell too far behind"));
    closed.close(session->id(), std::max({step_after(set_of(session->settled())),
                                          step_after(waiting), step_after(not_kept)}));
  }
  sessions.erase(sessions.begin(), session);
}

// One that comes back after this is checked again, so it is put off while there is room.
void RuleTally::forget_unlisted_sessions(ClosedSessions& closed, bool is_whole) const {
  const size_t spare = kMostFollowed + (is_whole ? 0 : size_t{rule_.most_sessions()});
  if (closed.size() <= listed_.size() + spare) return;
  const auto ids = std::views::keys(listed_);
  closed.keep_only({ids.begin(), ids.end()});
}

RuleTally::Plan RuleTally::plan(size_t most_sessions) const {
  std::multimap<uint64_t, const Session*> in_turn;
  for (const Session& session : progress_.sessions()) {
    if (listed_.contains(session.id())) in_turn.emplace(session.last_round(), &session);
  }
  Plan plan;
  for (const auto& [round, session] : in_turn) {
    const protocol::SessionSummary& summary = listed_.at(session->id());
    const uint64_t rate = std::max(summary.session().steps_per_second(), 1U);
    const StepSet kept = set_of(summary.kept()), left = kept.without(set_of(session->settled()));
    if (left.empty()) continue;
    StepRange steps = left.ranges().front();
    const bool is_growing = session->live() && steps.last == kept.last();
    if (is_growing && steps.count() * 1000 / rate < rule_.every_ms()) continue;
    steps.last = std::min(steps.last, steps.first + (kMostSecondsInRound * rate - 1));
    const bool is_full = plan.sessions.size() == most_sessions;
    plan.leaves_more = plan.leaves_more || is_full || steps.last < left.last();
    if (is_full) break;
    protocol::SessionSummary& part = plan.sessions.emplace_back();
    *part.mutable_session() = summary.session();
    *part.add_kept() = format::to_steps(steps);
    const Step began(session->check_began());
    for (const StepRange range : kept.ranges()) {
      if (!range.contains(steps.first)) continue;
      // Steps that were settled before it was followed are not reported, but lead the check in.
      const Step next = session->check_next() == 0 ? steps.first : Step(session->check_next());
      plan.earlier[session->id()] = {std::max(began, range.first), next,
                                     session->check_variables()};
    }
  }
  return plan;
}

void RuleTally::add(const std::vector<SweptRoom>& rooms) {
  progress_.set_rounds(progress_.rounds() + 1);
  std::multimap<int, Finding> in_turn;
  for (const SweptRoom& room : rooms) {
    Session& session =
        *std::ranges::find(*progress_.mutable_sessions(), room.session.id(), &Session::id);
    session.set_last_round(progress_.rounds());
    const auto failed =
        std::ranges::find_if(room.uncovered, may_work_elsewhere, &SweptRoom::Uncovered::cause);
    const bool has_failed = failed != room.uncovered.end();
    if (!room.uncovered.empty() &&
        session.failed_rounds() < (has_failed ? kMostFailedRounds : kMostRefusedRounds)) {
      session.set_failed_rounds(session.failed_rounds() + 1);
      if (has_failed) progress_.set_trouble(failed->why);
      continue;
    }
    session.clear_failed_rounds();
    for (int turn = 0; Finding & incident : settle(session, room))
      in_turn.emplace(turn++, std::move(incident));
    count_unsettled(session);
  }
  for (auto& [turn, incident] : in_turn) note_incident(std::move(incident));
}

// Returns the incidents that are not parts of known ones.
std::vector<Finding> RuleTally::settle(Session& session, const SweptRoom& room) {
  Progress::Counts& counts = *progress_.mutable_steps();
  counts.set_covered(counts.covered() + step_count(room.covered));
  counts.set_unverified(counts.unverified() + step_count(room.unverified));
  progress_.set_exercised(progress_.exercised() + room.exercised);
  StepSet settled = set_of(session.settled());
  settled.add(room.covered);
  for (const SweptRoom::Uncovered& part : room.uncovered) {
    settled.add(part.steps);
    counts.set_uncovered(counts.uncovered() + part.steps.count());
    note_uncovered(finding_of(session, part.steps, part.why));
  }
  store(settled, *session.mutable_settled());
  session.set_check_began(room.check.began.number());
  session.set_check_next(room.check.next.number());
  session.set_check_variables(room.check.variables);

  const auto reach_of = [second = room.session.steps_per_second()](StepRange steps) {
    return StepRange{steps.first - second, steps.last + second};
  };
  std::vector<Finding> incidents;
  StepSet failing = set_of(session.failing());
  for (const Incident& incident : room.incidents) {
    const StepRange steps{Step(incident.first_step()), Step(incident.last_step())};
    const auto is_near = [&](StepRange known) { return known.overlaps(reach_of(steps)); };
    if (std::ranges::none_of(failing.ranges(), is_near))
      incidents.push_back(finding_of(session, steps, incident.message()));
    failing.add(steps);
  }
  session.clear_failing();
  for (const StepRange steps : failing.ranges()) {
    if (!settled.covers(reach_of(steps))) *session.add_failing() = format::to_steps(steps);
  }
  return incidents;
}

void RuleTally::note_uncovered(Finding steps) {
  for (Finding& earlier : *progress_.mutable_newest_uncovered()) {
    if (earlier.session() == steps.session() && earlier.steps().last() + 1 == steps.steps().first())
      return earlier.mutable_steps()->set_last(steps.steps().last());
  }
  list(std::move(steps), *progress_.mutable_newest_uncovered());
}

void RuleTally::note_incident(Finding incident) {
  progress_.set_incidents(progress_.incidents() + 1);
  list(incident, *progress_.mutable_newest_incidents());
  if (progress_.marks() + progress_.to_mark_size() >= rule_.most_marks()) return;
  // Whichever gateway marks it, and however often, it is then one mark.
  const Bytes name = fmt::format("{}{} {}", incident.session(), incident.steps().first(), id_);
  incident.set_mark(format::object_id(name).bytes().substr(0, MarkId::kSize));
  *progress_.add_to_mark() = std::move(incident);
}

void RuleTally::end_marking(const Bytes& mark, bool is_own) {
  const Finding& first = progress_.to_mark(0);
  for (Finding& incident : *progress_.mutable_newest_incidents()) {
    if (incident.session() == first.session() && incident.steps().first() == first.steps().first())
      incident.set_mark(mark);
  }
  progress_.set_marks(progress_.marks() + (is_own ? 1 : 0));
  progress_.mutable_to_mark()->erase(progress_.to_mark().begin());
}

RuleTally::Progress::Counts RuleTally::steps_of(const Progress& progress) {
  Progress::Counts counts = progress.steps();
  for (const Session& session : progress.sessions()) {
    counts.set_waiting(counts.waiting() + step_count(set_of(session.waiting())));
    counts.set_not_kept(counts.not_kept() + step_count(set_of(session.not_kept())));
  }
  return counts;
}

std::vector<Finding> RuleTally::not_kept_of(const Progress& progress) {
  RepeatedPtrField<Finding> newest;
  for (const Session& session : progress.sessions()) {
    for (const format::Steps& steps : session.not_kept())
      list(finding_of(session, format::to_range(steps), "evicted, or never stored"), newest);
  }
  return {newest.begin(), newest.end()};
}

}  // namespace tickrec::rerun
