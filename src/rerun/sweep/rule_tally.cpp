#include "rerun/sweep/rule_tally.hpp"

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

Finding finding_of(const format::SessionInfo& session, StepRange steps, std::string_view text) {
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

}  // namespace

int64_t RuleTally::earliest_unix_ms() const {
  int64_t earliest = progress_.since_unix_ms();
  for (const Session& session : progress_.sessions())
    earliest = std::min(earliest, session.started_unix_ms());
  return earliest;
}

Session& RuleTally::follow(const format::SessionInfo& info) {
  Session& session = *progress_.add_sessions();
  session.set_id(info.id());
  session.set_started_unix_ms(info.started_unix_ms());
  return session;
}

void RuleTally::pass_over(const protocol::SessionSummary& summary) {
  Session& session = follow(summary.session());
  if (!summary.kept().empty())
    *session.add_settled() = format::to_steps({Step(), set_of(summary.kept()).last()});
}

void RuleTally::look_at(std::map<Bytes, protocol::SessionSummary> listed, bool is_whole) {
  listed_ = std::move(listed);
  std::set<Bytes> followed;
  for (const Session& session : progress_.sessions()) followed.insert(session.id());
  for (const auto& [id, summary] : listed_) {
    const bool is_new = summary.session().started_unix_ms() >= progress_.since_unix_ms();
    if (!followed.contains(id) && (is_new || !summary.streaming().empty()))
      follow(summary.session());
  }
  for (Session& session : *progress_.mutable_sessions()) {
    if (listed_.contains(session.id())) {
      count_unsettled(session);
    } else if (is_whole) {
      session.set_not_kept(session.not_kept() + session.waiting());
      session.clear_waiting();
      session.clear_live();
    }
  }
  forget_old_sessions();
}

void RuleTally::count_unsettled(Session& session) const {
  const protocol::SessionSummary& summary = listed_.at(session.id());
  const StepSet settled = set_of(session.settled());
  StepSet stored = set_of(summary.kept());
  stored.add(set_of(summary.unreachable()));
  session.set_waiting(step_count(stored.without(settled)));
  session.set_not_kept(step_count(steps_not_kept(summary).without(settled)));
  session.set_live(!summary.streaming().empty());
}

void RuleTally::forget_old_sessions() {
  auto& sessions = *progress_.mutable_sessions();
  if (sessions.size() <= kMostSessions) return;
  std::sort(sessions.begin(), sessions.end(), [](const Session& one, const Session& other) {
    return std::tuple(one.live(), one.waiting() > 0, one.started_unix_ms()) >
           std::tuple(other.live(), other.waiting() > 0, other.started_unix_ms());
  });
  Progress::Counts& steps = *progress_.mutable_steps();
  for (; sessions.size() > kMostSessions && !sessions.rbegin()->live(); sessions.RemoveLast()) {
    const Session& session = *sessions.rbegin();
    steps.set_not_kept(steps.not_kept() + session.not_kept());
    steps.set_uncovered(steps.uncovered() + session.waiting());
    progress_.set_since_unix_ms(std::max(progress_.since_unix_ms(), session.started_unix_ms() + 1));
    if (!listed_.contains(session.id())) continue;
    const protocol::SessionSummary& summary = listed_.at(session.id());
    const StepSet left = set_of(summary.kept()).without(set_of(session.settled()));
    for (const StepRange range : left.ranges())
      note_uncovered(finding_of(summary.session(), range, "the workers fell too far behind"));
  }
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
      plan.earlier[session->id()] = {std::max(began, range.first), Step(session->check_next()),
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
        std::ranges::find(room.uncovered, Cause::kUnavailable, &SweptRoom::Uncovered::cause);
    if (failed != room.uncovered.end() && session.failed_rounds() < kMostFailedRounds) {
      session.set_failed_rounds(session.failed_rounds() + 1);
      progress_.set_trouble(failed->why);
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
    note_uncovered(finding_of(room.session, part.steps, part.why));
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
      incidents.push_back(finding_of(room.session, steps, incident.message()));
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
  // Whoever marks it, and however often, it is then one mark.
  const Bytes name =
      fmt::format("{}{} {}", incident.session(), incident.steps().first(), rule_.check());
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
    counts.set_waiting(counts.waiting() + session.waiting());
    counts.set_not_kept(counts.not_kept() + session.not_kept());
  }
  return counts;
}

}  // namespace tickrec::rerun
