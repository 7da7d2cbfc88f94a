#include "recorder/store/eviction.hpp"

#include <boost/unordered/unordered_flat_set.hpp>
#include <queue>

#include "base/log.hpp"
#include "base/window_times.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using format::Piece;

// A live session reports every 20 s even if it has nothing new, so this is a missed report.
constexpr os::Duration kShortSilence = 30s;
constexpr size_t kFewestMadeBases = 3;

// The next thing to take from one session: a piece, all before a step, or else all of it.
struct Victim {
  int64_t arrived_unix_ms = 0;
  SessionId session;
  std::optional<std::pair<Piece::Kind, ShelfKey>> piece;
  std::optional<Step> before;
  bool may_spare_start = false;

  auto operator<=>(const Victim&) const = default;
};

Step window_start(const StoredSession& session) {
  return session.newest_step() - uint64_t{kWindowWithMarginSeconds} * session.steps_per_second();
}

std::optional<Victim> oldest_extra(const SessionId& id, const StoredSession& session,
                                   bool recent_too) {
  std::optional<Victim> oldest;
  for (const Piece::Kind kind : {Piece::SCREENSHOT, Piece::FRAMES, Piece::SHORTCUT}) {
    if (session.shelf(kind).empty()) continue;
    const auto& [key, piece] = *session.shelf(kind).begin();
    if (session.live && !recent_too && key.last >= window_start(session)) continue;
    const Victim victim{piece.arrived_unix_ms, id, std::pair(kind, key)};
    if (!oldest || victim < *oldest) oldest = victim;
  }
  return oldest;
}

int64_t oldest_arrival(const StoredSession& session) {
  // Or the oldest session would be evicted to make room for reading it.
  if (const StoredPiece* made = session.made_base()) return made->arrived_unix_ms;
  for (const Piece::Kind kind : {Piece::LOG, Piece::BASE, Piece::BUILD}) {
    if (const auto pieces = session.after_start(kind)) return pieces.front().second.arrived_unix_ms;
  }
  return 0;
}

// The first base that some log or another base comes before.
std::optional<Step> next_start(const StoredSession& session) {
  const auto bases = session.after_start(Piece::BASE);
  const auto log = session.after_start(Piece::LOG);
  if (bases.empty()) return std::nullopt;
  const Step first = bases.begin()->first.first;
  if (!log.empty() && log.begin()->first.last < first) return first;
  const auto second = session.shelf(Piece::BASE).lower_bound({first + 1});
  return second == bases.end() ? std::nullopt : std::optional(second->first.first);
}

std::optional<Victim> log_before(Step step, const SessionId& id, const StoredSession& session) {
  const StoredSession::Shelf& log = session.shelf(Piece::LOG);
  if (log.empty() || log.begin()->first.last >= step) return std::nullopt;
  return Victim{oldest_arrival(session), id, std::nullopt, step};
}

std::optional<Victim> start_of(const SessionId& id, const StoredSession& session) {
  if (session.start_end() == Step()) return std::nullopt;
  const StoredSession::Shelf& log = session.shelf(Piece::LOG);
  return Victim{log.empty() ? 0 : log.begin()->second.arrived_unix_ms, id, std::nullopt,
                session.start_end()};
}

// The last of the session's marks here that its history leads to from its first step.
std::optional<Step> last_marked_step(const StoredSession& session, const Holds& holds) {
  const std::vector<const Copy*> copies = holds.of_session(session.id());
  const StoredSession::Shelf& bases = session.shelf(Piece::BASE);
  if (copies.empty() || bases.empty()) return std::nullopt;
  const Step first(session.info().first_step());
  if (bases.begin()->first.first != first) return std::nullopt;
  Coverage coverage = session.coverage();
  coverage.add(holds.coverage_of(session.id()));  // A step that hangs is only in its mark.
  const StepSet kept = coverage.restorable();
  std::optional<Step> last;
  for (const Copy* copy : copies) {
    if (copy->follows_up() || holds.is_binned(copy->mark)) continue;
    const Step marked(format::parse<format::Hold>(copy->summary, "a hold").mark().step());
    if (marked > last.value_or(first) && kept.covers({first, marked})) last = marked;
  }
  return last;
}

std::optional<Victim> oldest_log(const SessionId& id, const StoredSession& session,
                                 const Holds& holds) {
  if (session.start_end() != Step()) {
    if (!holds.by_session().contains(id)) return start_of(id, session);
    if (session.after_start(Piece::BASE).empty()) return std::nullopt;
  }
  const std::optional<Step> start = next_start(session);
  if (session.live) {
    const Step needed = std::min(window_start(session), session.press_base);
    if (session.shelf(Piece::BASE).empty()) return log_before(needed, id, session);
    if (!start || *start > needed) return std::nullopt;
  }
  return Victim{oldest_arrival(session), id, std::nullopt, start, true};
}

// To take one that a mark holds would free nothing.
std::optional<Victim> oldest_base(const SessionId& id, const StoredSession& session,
                                  bool first_too) {
  for (const auto& [key, base] : session.shelf(Piece::BASE)) {
    if (base.pins.objects().front()->held_pins == 0 && (first_too || session.leads_to(key.first)))
      return Victim{base.arrived_unix_ms, id, std::pair(Piece::BASE, key)};
  }
  return std::nullopt;
}

std::optional<Victim> next_victim(const SessionId& id, const StoredSession& session,
                                  const Holds& holds, Tier tier, os::Time now) {
  switch (tier) {
    case Tier::kOldExtras:
    case Tier::kRecentExtras:
      return oldest_extra(id, session, tier == Tier::kRecentExtras);
    case Tier::kOldLog:
      return oldest_log(id, session, holds);
    case Tier::kStarts:
      return start_of(id, session);
    case Tier::kLaterBases:
    case Tier::kFirstBases:
      return oldest_base(id, session, tier == Tier::kFirstBases);
    case Tier::kSilentSessions:
      if (session.heard > now - kShortSilence) return std::nullopt;
      return Victim{oldest_arrival(session), id};
    case Tier::kLiveLog:
      break;
  }
  return log_before(window_start(session), id, session);
}

// Nothing else tells these steps from ones that were lost.
void log_evicted(const SessionId& session, const StepSet& evicted) {
  for (const StepRange steps : evicted.ranges())
    log::info("evicted", "session", session, "first", steps.first, "last", steps.last);
}

void take(History& history, const Victim& victim, std::optional<Step> marked = {}) {
  StoredSession& session = history.sessions().at(victim.session);
  if (victim.piece && victim.piece->first != Piece::BASE && victim.piece->first != Piece::SHORTCUT)
    return session.remove(victim.piece->first, victim.piece->second);
  StepSet evicted = session.coverage().restorable();
  StepSet runs = session.coverage().log();  // A base that is elsewhere may restore it.
  if (victim.piece) {
    session.remove(victim.piece->first, victim.piece->second);
  } else if (victim.before || marked) {
    session.remove_before(victim.before.value_or(Step(UINT64_MAX)), marked);
  } else {
    history.remove(victim.session);
  }
  if (const StoredSession* left = history.find(victim.session)) {
    evicted = evicted.without(left->coverage().restorable());
    runs = runs.without(left->coverage().log());
    if (!evicted.empty() && evicted.last() >= left->coverage().restorable().last())
      session.baseless_from = evicted.last() + 1;
  }
  evicted.add(runs);
  log_evicted(victim.session, evicted);
}

using ObjectSet = boost::unordered_flat_set<const StoredObject*>;

// What a session's start takes beyond what is held or `counted`, to which it adds.
uint64_t weigh_start(const StoredSession& session, ObjectSet& counted) {
  uint64_t bytes = 0;
  for (const Piece::Kind kind : {Piece::BASE, Piece::LOG}) {
    const auto end = session.after_start(kind).begin();
    for (auto piece = session.shelf(kind).begin(); piece != end; ++piece) {
      for (const StoredObject* object : piece->second.pins.objects()) {
        if (object->held_pins == 0 && (object->pins == 1 || counted.insert(object).second))
          bytes += object->content_bytes;
      }
    }
  }
  return bytes;
}

}  // namespace

std::optional<int64_t> next_victim_time(const StoredSession& session, const Holds& holds,
                                        Tier tier) {
  TICKREC_ASSERT(tier <= Tier::kStarts);
  const std::optional<Victim> victim = next_victim(session.id(), session, holds, tier, os::Time());
  return victim ? std::optional(victim->arrived_unix_ms) : std::nullopt;
}

bool evict(History& history, const Holds& holds, Changes& changes, Tier tier, os::Time now,
           std::optional<int64_t> paged_unix_ms, const std::function<bool()>& enough) {
  std::priority_queue<Victim, std::vector<Victim>, std::greater<>> victims;
  const auto consider = [&](const SessionId& id, const StoredSession& session) {
    if (const auto victim = next_victim(id, session, holds, tier, now)) victims.push(*victim);
  };
  for (const auto& [id, session] : history.sessions()) consider(id, session);

  bool took = false;
  while (!victims.empty() && !enough()) {
    const Victim victim = victims.top();
    if (victim.arrived_unix_ms > paged_unix_ms.value_or(INT64_MAX)) break;
    victims.pop();
    take(history, victim,
         victim.may_spare_start ? last_marked_step(*history.find(victim.session), holds)
                                : std::nullopt);
    if (tier == Tier::kOldLog) history.note_evicted_until(victim.arrived_unix_ms);
    took = true;
    changes.session_changed(victim.session);
    if (const StoredSession* session = history.find(victim.session))
      consider(victim.session, *session);
  }
  return took;
}

void log_steps_without_base(StoredSession& session, const std::vector<Step>& passed_over) {
  for (const Step base : passed_over)
    session.baseless_from = std::min(session.baseless_from.value_or(base), base);
  if (!session.baseless_from) return;
  StepSet since;
  since.add({*session.baseless_from, Step(UINT64_MAX - 1)});
  const StepSet logged = session.coverage().log().within(since);
  if (logged.empty()) return;
  const StepSet baseless = logged.without(session.coverage().restorable());
  log_evicted(session.id(), baseless);
  session.baseless_from = logged.last() + 1;
  if (baseless.empty() || baseless.last() < logged.last()) session.baseless_from.reset();
}

Limited limit_starts(History& history, const Catalogue& catalogue, Changes& changes,
                     uint64_t bytes) {
  std::vector<Victim> victims;
  uint64_t kept_bytes = catalogue.start_bytes();
  for (const auto& [id, session] : history.sessions()) {
    if (const auto victim = start_of(id, session)) victims.push_back(*victim);
    kept_bytes += session.start_bytes();
  }
  if (kept_bytes <= bytes) return {};  // Even if they share nothing.
  std::ranges::sort(victims, std::greater<>());
  ObjectSet counted;
  std::vector<uint64_t> weights;
  kept_bytes = catalogue.start_bytes();
  for (const Victim& victim : victims)
    kept_bytes += weights.emplace_back(weigh_start(*history.find(victim.session), counted));
  const int64_t paged_unix_ms = catalogue.first_key(Order::kStart).value_or(INT64_MAX);
  Limited limited;
  for (; kept_bytes > bytes && !victims.empty() && victims.back().arrived_unix_ms <= paged_unix_ms;
       victims.pop_back(), weights.pop_back()) {
    take(history, victims.back());
    changes.session_changed(victims.back().session);
    kept_bytes -= weights.back();
    limited.took = true;
  }
  limited.needs_paged = kept_bytes > bytes && paged_unix_ms != INT64_MAX;
  return limited;
}

bool limit_made_bases(History& history, const Holds& holds, Changes& changes, uint64_t bytes) {
  std::vector<StoredSession*> sessions;
  for (auto& [id, session] : history.sessions()) {
    if (session.made_base() != nullptr && !holds.by_session().contains(id))
      sessions.push_back(&session);
  }
  std::ranges::sort(sessions, std::greater<>(), [](const StoredSession* session) {
    return session->made_base()->arrived_unix_ms;
  });
  uint64_t newer_bytes = 0;
  bool took = false;
  for (size_t count = 0; StoredSession * session : sessions) {
    newer_bytes += session->made_base()->bytes();
    if (++count <= kFewestMadeBases || newer_bytes <= bytes) continue;
    session->remove(*session->made_base());
    changes.session_changed(session->id());
    took = true;
  }
  return took;
}

}  // namespace tickrec::recorder
