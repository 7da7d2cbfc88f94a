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
  Session& session = sessions_[id];
  session.id = id;
  if (entry.has_info()) session.info = entry.info();

  auto part =
      std::ranges::lower_bound(session.parts, recorder.id, {},
                               [](const Session::Part& other) { return other.recorder->id; });
  const bool added = recorder.sessions.insert(id).second;
  if (added) part = session.parts.insert(part, {.recorder = &recorder});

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
  std::vector<Session::Part>& parts = sessions_.at(id).parts;
  std::erase_if(parts, [&](const Session::Part& part) { return part.recorder == &recorder; });
  if (parts.empty()) sessions_.erase(id);
}

void Sessions::drop_unlisted(Recorder& recorder) {
  for (const SessionId& id : std::set(recorder.sessions)) {
    if (sessions_.at(id).part_on(recorder)->listing != recorder.listing) drop(recorder, id);
  }
}

const Session* Sessions::find(const SessionId& id) const {
  const auto at = sessions_.find(id);
  return at == sessions_.end() ? nullptr : &at->second;
}

}  // namespace tickrec::gateway
