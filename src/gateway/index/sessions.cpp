#include "gateway/index/sessions.hpp"

#include <algorithm>

#include "format/press_counts.hpp"

namespace tickrec::gateway {
namespace {

StepSet to_set(const google::protobuf::RepeatedPtrField<format::Steps>& ranges) {
  StepSet set;
  for (const format::Steps& steps : ranges) set.add(format::to_range(steps));
  return set;
}

}  // namespace

const KnownSession::Part* KnownSession::part_on(const Recorder& recorder) const {
  const auto at = std::ranges::find(parts, &recorder, &Part::recorder);
  return at == parts.end() ? nullptr : &*at;
}

bool KnownSession::live() const {
  return std::ranges::any_of(parts, [&](const Part& part) { return streams_to(*part.recorder); });
}

StepSet KnownSession::kept() const {
  StepSet kept;
  for (const Part& part : parts) {
    if (part.recorder->up()) kept.add(part.kept);
  }
  return kept;
}

StepSet Sessions::put(Recorder& recorder, const protocol::SessionEntry& entry, os::Time now) {
  const SessionId id(entry.id());
  KnownSession*& known = by_id_[id];
  if (known == nullptr) {
    known = &(sessions_[id] = {id, entry.info()});
    by_start_[{known->info.started_unix_ms(), id}] = known;
  }
  KnownSession& session = *known;

  auto part =
      std::ranges::lower_bound(session.parts, recorder.id, {},
                               [](const KnownSession::Part& other) { return other.recorder->id; });
  const bool added = part == session.parts.end() || part->recorder != &recorder;
  if (added) {
    part = session.parts.insert(part, {.recorder = &recorder});
    recorder.sessions.insert(id);
  }

  KnownSession::Part told{&recorder,     recorder.listing,     to_set(entry.kept()),
                          entry.bytes(), to_set(entry.lost()), entry.has_extras()};
  const bool grew = added || told.kept.last() > part->kept.last();
  StepSet lost = told.damaged.without(part->damaged);
  // A recorder that has restarted does not know what it had.
  if (part->listing != told.listing) lost.add(part->kept.without(told.kept));
  *part = std::move(told);

  if (!entry.live()) {
    recorder.streams.erase(id);
  } else if (grew) {
    recorder.streams[id] = {now, std::hash<std::string>()(entry.info().map())};
  }
  // A recorder that the room has left keeps an old report.
  format::Report report;
  if (report.ParseFromString(entry.report()) && report.number() > session.report.number()) {
    // A full listing tells of presses that may be weeks old.
    if (recorder.listed) format::add_growth(presses_, session.report.presses(), report.presses());
    session.report = std::move(report);
  }
  return lost;
}

void Sessions::drop(Recorder& recorder, const SessionId& id) {
  if (recorder.sessions.erase(id) == 0) return;
  recorder.streams.erase(id);
  KnownSession& session = *by_id_.at(id);
  std::erase_if(session.parts,
                [&](const KnownSession::Part& part) { return part.recorder == &recorder; });
  if (!session.parts.empty()) return;
  by_start_.erase({session.info.started_unix_ms(), id});
  by_id_.erase(id);
  sessions_.erase(id);
}

std::vector<SessionId> Sessions::unlisted(const Recorder& recorder) const {
  std::vector<SessionId> ids;
  for (const SessionId& id : recorder.sessions) {
    if (find(id)->part_on(recorder)->listing != recorder.listing) ids.push_back(id);
  }
  return ids;
}

std::vector<const KnownSession*> Sessions::live(const Fleet& fleet) const {
  std::vector<SessionId> ids;
  for (const auto& [id, recorder] : fleet.all()) {
    if (!recorder.up()) continue;
    for (const auto& [session, stream] : recorder.streams) ids.push_back(session);
  }
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  std::vector<const KnownSession*> live(ids.size());
  std::ranges::transform(ids, live.begin(), std::bind_front(&Sessions::find, this));
  return live;
}

const KnownSession* Sessions::find(const SessionId& id) const {
  const auto at = by_id_.find(id);
  return at == by_id_.end() ? nullptr : at->second;
}

}  // namespace tickrec::gateway
