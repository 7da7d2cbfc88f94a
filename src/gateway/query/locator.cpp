#include "gateway/query/locator.hpp"

#include <algorithm>

#include "base/prefix.hpp"
#include "gateway/index/fresh_reports.hpp"
#include "gateway/index/timing.hpp"
#include "ledger/reads.hpp"
#include "ledger/rows.hpp"
#include "protocol/mark_lookup.hpp"
#include "protocol/steps_lookup.hpp"

namespace tickrec::gateway {
namespace {

using protocol::Findings;
using protocol::LocateMark;
using protocol::LocateSteps;
using protocol::Locating;
using protocol::Match;
using protocol::Subject;

constexpr size_t kSeeds = 4;
constexpr size_t kManyRecorders = 10 * kSeeds;
// Holders that do not answer may be restarting, and are asked again for this long.
constexpr auto kRestartTime = 2500ms;
constexpr auto kRestartPoll = 100ms;

void add_silent_holders(const Mark& mark, Findings& findings) {
  std::map<RecorderId, const Recorder*> silent;
  for (const KnownHold& hold : mark.holds) {
    for (const Copy& copy : hold.copies) {
      if (!copy.recorder->up()) silent.emplace(copy.recorder->id, copy.recorder);
    }
  }
  findings.set_silent(silent.size());
  for (const auto& [id, recorder] : silent) *findings.add_named_silent() = recorder->info;
}

}  // namespace

// Any that was heard lately will do, even if it has not yet listed what it has.
protocol::Seeds Locator::any_recorders() const {
  std::vector<os::Address> heard;
  // To go through a whole fleet for each look-up took a quarter of a busy gateway's time.
  if (const auto& ring = index_.fleet().ring(); ring.size() >= kManyRecorders) {
    const size_t first = host_.random.below(ring.size());
    for (size_t seed = 0; seed < kSeeds; ++seed)
      heard.push_back(ring[(first + seed * ring.size() / kSeeds) % ring.size()]->info.address());
    return {host_, std::move(heard), index_.copies()};
  }
  for (const auto& [id, recorder] : index_.fleet().all()) {
    if (recorder.up() || host_.loop.now() - recorder.last_heard < kSilence)
      heard.push_back(recorder.info.address());
  }
  std::ranges::shuffle(heard, host_.random);
  heard.resize(std::min(heard.size(), kSeeds));
  return {host_, std::move(heard), index_.copies()};
}

std::optional<Match> Locator::from_index(const Subject& subject) const {
  Match match;
  if (subject.kind() == Subject::SESSION) {
    const KnownSession* session = index_.sessions().find(Prefix<SessionId>(subject.prefix()));
    index_.require_sound_since(index_.fresh_starts());
    if (session == nullptr) return std::nullopt;
    match.set_id(session->id.bytes());
    for (const KnownSession::Part& part : session->parts) {
      if (part.recorder->up()) match.add_holders(part.recorder->info.address());
    }
    return match;
  }
  const Mark* mark = index_.marks().find(Prefix<MarkId>(subject.prefix()));
  index_.require_sound_since(index_.fresh_starts());
  if (mark == nullptr) return std::nullopt;
  match.set_id(mark->id.bytes());
  for (const Recorder* holder : mark->holders()) match.add_holders(holder->info.address());
  for (const KnownTombstone& tombstone : mark->tombstones)
    *match.add_tombstones() = tombstone.record;
  return match;
}

// A new mark's holders do not all report at the same moment.
bool Locator::is_whole(const std::optional<Match>& known) const {
  if (!known || protocol::is_session(*known)) return known.has_value();
  const Mark& mark = *index_.marks().find(MarkId(known->id()));
  const auto is_only_in_ledger = [](const KnownHold& hold) {
    return hold.being_made && hold.copies.empty();
  };
  if (std::ranges::any_of(mark.holds, is_only_in_ledger)) return false;
  const KnownHold* window = mark.window();
  return window == nullptr || window->copies.size() >= index_.copies() ||
         host_.loop.now() > window->first_seen + index_.fleet().heartbeat();
}

os::Task<Findings> Locator::find_in_catalogue(Subject subject) {
  Findings found;
  const bool may_be_mark =
      subject.kind() == Subject::MARK ||
      (subject.kind() == Subject::EITHER && subject.prefix().size() <= 2 * MarkId::kSize);
  if (may_be_mark) {
    const Subject mark = protocol::subject_of(subject.prefix(), Subject::MARK);
    const Prefix<MarkId> prefix(subject.prefix());
    if (!from_index(mark) && index_.has_purges()) {
      const auto purges = co_await feed_.read_purges(prefix.lowest(), prefix.highest(), 2);
      index_.hear_ends({}, purges);
    }
    if (std::optional<Match> known = from_index(mark)) *found.add_matches() = std::move(*known);
  }
  if (subject.kind() != Subject::MARK) {
    subject.set_kind(Subject::SESSION);
    if (std::optional<Match> known = from_index(subject)) *found.add_matches() = std::move(*known);
  }
  found.set_silent(index_.fleet().silent());
  found.set_answered(index_.fleet().size() - found.silent());
  co_return found;
}

os::Task<Findings> Locator::find(protocol::Seeds& seeds, Subject subject) {
  Findings found;
  if (!is_whole(from_index(subject))) {
    auto looked_up = co_await os::attempt(seeds.find(subject, find_in_catalogue(subject)));
    if (looked_up) found = std::move(*looked_up);
  }
  const unsigned fleet = index_.fleet().size();
  const unsigned silent = std::max(protocol::silent_in(found, index_.copies()),
                                   fleet - std::min(fleet, found.answered()));
  if (std::optional<Match> known = from_index(subject)) {
    Findings indexed;
    if (!protocol::is_session(*known))
      add_silent_holders(*index_.marks().find(MarkId(known->id())), indexed);
    *indexed.add_matches() = std::move(*known);
    protocol::merge(found, indexed);
  }
  std::ignore = protocol::only_match(found, subject, silent);
  co_return found;
}

os::Task<size_t> Locator::hear_from(const Match& match) {
  return gateway::hear_from(host_, index_, {match.holders().begin(), match.holders().end()},
                            kPatience);
}

os::Task<MarkRef> Locator::find_mark(std::string hex) {
  const Subject subject = protocol::subject_of(std::move(hex), Subject::MARK);
  const bool was_known = is_whole(from_index(subject));
  protocol::Seeds seeds = was_known ? protocol::Seeds(host_, {}, index_.copies()) : any_recorders();
  const Match match = (co_await find(seeds, subject)).matches(0);
  const MarkId id(match.id());
  if (!was_known && protocol::release_of(match) != nullptr) {
    index_.hear_of(*protocol::release_of(match));
  } else if (!was_known) {
    co_await hear_from(match);
    // A registrar may name holders that have since lost both the mark and its purge.
    co_await find_in_catalogue(subject);
  }
  if (const Mark* mark = index_.marks().find(id); mark != nullptr && mark->state)
    co_return keep(*mark);
  fail(Cause::kUnavailable,
       "this gateway has not heard from the holders of mark {}; see 'tickrec status'", id);
}

os::Task<SessionId> Locator::find_session(std::string hex) {
  protocol::Seeds seeds = any_recorders();
  const Subject subject = protocol::subject_of(std::move(hex), Subject::SESSION);
  const bool was_known = from_index(subject).has_value();
  const Match match = (co_await find(seeds, subject)).matches(0);
  // Only in a large fleet are reports seconds apart.
  if (!was_known || index_.fleet().heartbeat() > kHeartbeat) co_await hear_from(match);
  const SessionId id(match.id());
  if (index_.sessions().find(id) != nullptr) co_return id;
  fail(Cause::kUnavailable,
       "this gateway has not heard from the recorders of session {}; see 'tickrec status'", id);
}

os::Task<protocol::GetStanding::Reply> Locator::standing_of(MarkId id) {
  protocol::GetStanding::Reply standing;
  standing.set_confirmed((co_await feed_.refresh()).confirmed());
  const Mark* mark = index_.marks().find(id);
  if (mark == nullptr || !mark->standing)
    co_return co_await ledger::read_standing(feed_.client(), id);
  for (const KnownTombstone& tombstone : mark->tombstones)
    *standing.add_tombstones() = tombstone.record;
  if (mark->is_binned()) *standing.mutable_binned() = ledger::release_in(id, mark->binning->row);
  for (const KnownHold& hold : mark->holds) {
    if (hold.saved && !hold.ended && !mark->does_without(hold))
      *standing.add_windows() = format::to_steps(hold.steps);
  }
  co_return standing;
}

os::Task<LocateMark::Reply> Locator::locate(LocateMark request) {
  const Subject subject = protocol::subject_of(request.mark(), Subject::MARK);
  for (const os::Time deadline = host_.loop.now() + kRestartTime;;) {
    protocol::Seeds seeds = any_recorders();
    if (request.background()) seeds.forbid_surveys();
    Findings found = co_await find(seeds, subject);
    os::Task<protocol::GetStanding::Reply> standing = standing_of(MarkId(found.matches(0).id()));
    auto located = co_await os::attempt(
        protocol::look_up_mark(seeds, std::move(found), std::move(standing), Locating::kGateway));
    if (located || located.error().cause() != Cause::kUnavailable || host_.loop.now() >= deadline)
      co_return std::move(*located);
    co_await os::sleep(host_.loop, kRestartPoll);
  }
}

// Nothing is known of what a recorder has until it has listed it, and the session may have moved to
// others since they fell silent.
unsigned Locator::unheard_of(const SessionId& session, os::Time began,
                             const std::set<os::Address>& asked) const {
  const KnownSession* const known = index_.sessions().find(session);
  index_.require_sound_since(index_.fresh_starts());
  const unsigned unheard = std::ranges::count_if(index_.fleet().all(), [&](const auto& entry) {
    const Recorder& recorder = entry.second;
    if (known == nullptr || known->part_on(recorder) == nullptr) return !recorder.listed;
    return !recorder.up() ||
           (recorder.up_since >= began && !asked.contains(recorder.info.address()));
  });
  return std::max(unheard, readiness_.could_hide_steps());
}

os::Task<LocateSteps::Reply> Locator::locate(LocateSteps request) {
  protocol::Seeds seeds = any_recorders();
  Findings found = co_await find(seeds, protocol::subject_of(request.session(), Subject::SESSION));
  const SessionId id(found.matches(0).id());
  const os::Time began = host_.loop.now();
  std::set<os::Address> asked(found.matches(0).holders().begin(), found.matches(0).holders().end());
  LocateSteps::Reply reply =
      co_await protocol::look_up_steps(seeds, std::move(found), request, Locating::kGateway);

  // That matters even if all is here, as a piece may prove rotten.
  for (const protocol::RecorderInfo& holder : reply.holders()) asked.insert(holder.address());
  reply.set_silent_holders(std::max(reply.silent_holders(), unheard_of(id, began, asked)));
  // The room's report may have been evicted.
  const KnownSession* session = index_.sessions().find(id);
  if (session != nullptr && session->report.has_log() &&
      (reply.log().from() == UINT64_MAX || session->report.log().until() > reply.log().until()))
    *reply.mutable_log() = session->report.log();
  co_return reply;
}

}  // namespace tickrec::gateway
