#include "gateway/sessions.hpp"

#include <algorithm>

namespace tickrec::gateway {

const Session::Part* Session::part_on(const Recorder& recorder) const {
  const auto at = std::ranges::find(parts, &recorder, &Part::recorder);
  return at == parts.end() ? nullptr : &*at;
}

bool Session::live() const {
  return std::ranges::any_of(parts, [&](const Part& part) { return streams_to(*part.recorder); });
}

StepSet Session::kept() const {
  StepSet kept;
  for (const Part& part : parts) {
    if (part.recorder->up()) kept.add(part.kept);
  }
  return kept;
}

void Sessions::put(Recorder& recorder, const protocol::SessionEntry& entry, os::Time now) {
  const SessionId id(entry.id());
  Session*& known = by_id_[id];
  if (known == nullptr) {
    known = &(sessions_[id] = {id, entry.info()});
    by_start_[{known->info.started_unix_ms(), id}] = known;
  }
  Session& session = *known;

  auto part =
      std::ranges::lower_bound(session.parts, recorder.id, {},
                               [](const Session::Part& other) { return other.recorder->id; });
  const bool added = part == session.parts.end() || part->recorder != &recorder;
  if (added) {
    part = session.parts.insert(part, {.recorder = &recorder});
    recorder.sessions.insert(id);
  }

  StepSet kept;
  for (const format::Steps& steps : entry.kept()) kept.add(format::to_range(steps));
  const bool grew = added || kept.last() > part->kept.last();
  *part = {&recorder, recorder.listing, std::move(kept), entry.bytes()};

  if (!entry.live()) {
    recorder.streams.erase(id);
  } else if (grew) {
    recorder.streams[id] = now;
  }
  // A recorder that the room has left keeps an old report.
  format::Report report;
  if (report.ParseFromString(entry.report()) && report.number() > session.report.number()) {
    session.report = std::move(report);
  }
}

void Sessions::drop(Recorder& recorder, const SessionId& id) {
  if (recorder.sessions.erase(id) == 0) return;
  recorder.streams.erase(id);
  Session& session = *by_id_.at(id);
  std::erase_if(session.parts,
                [&](const Session::Part& part) { return part.recorder == &recorder; });
  if (!session.parts.empty()) return;
  by_start_.erase({session.info.started_unix_ms(), id});
  by_id_.erase(id);
  sessions_.erase(id);
}

void Sessions::drop_unlisted(Recorder& recorder) {
  for (const SessionId& id : std::set(recorder.sessions)) {
    if (find(id)->part_on(recorder)->listing != recorder.listing) drop(recorder, id);
  }
}

std::vector<const Session*> Sessions::live(const Fleet& fleet) const {
  std::vector<SessionId> ids;
  for (const auto& [id, recorder] : fleet.all()) {
    if (!recorder.up()) continue;
    for (const auto& [session, grew] : recorder.streams) ids.push_back(session);
  }
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  std::vector<const Session*> live(ids.size());
  std::ranges::transform(ids, live.begin(), std::bind_front(&Sessions::find, this));
  return live;
}

const Session* Sessions::find(const SessionId& id) const {
  const auto at = by_id_.find(id);
  return at == by_id_.end() ? nullptr : at->second;
}

}  // namespace tickrec::gateway
