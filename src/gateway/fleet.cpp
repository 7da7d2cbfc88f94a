#include "gateway/fleet.hpp"

#include <algorithm>

#include "gateway/timing.hpp"

namespace tickrec::gateway {
namespace {

bool contains(const std::vector<std::string_view>& names, std::string_view name) {
  return std::ranges::find(names, name) != names.end();
}

}  // namespace

double Recorder::share_used() const {
  if (usage.share_bytes() == 0) return 1;
  return static_cast<double>(usage.held_bytes()) / static_cast<double>(usage.share_bytes());
}

Recorder& Fleet::expect(const protocol::RecorderInfo& info) {
  const RecorderId id(info.id());
  const auto [at, added] = recorders_.try_emplace(id);
  Recorder& recorder = at->second;
  if (added) {
    recorder.id = id;
    recorder.info = info;
    recorder.last_up = recorder.last_heard = clock_.now() - kSilence;
    tally(recorder, +1);
  }
  return recorder;
}

Recorder* Fleet::find(const RecorderId& id) {
  const auto at = recorders_.find(id);
  return at == recorders_.end() ? nullptr : &at->second;
}

const Recorder* Fleet::find(const RecorderId& id) const {
  const auto at = recorders_.find(id);
  return at == recorders_.end() ? nullptr : &at->second;
}

void Fleet::erase(const RecorderId& id) {
  const Recorder& recorder = recorders_.at(id);
  TICKREC_ASSERT(!recorder.up() && recorder.marks.empty() && recorder.sessions.empty());
  tally(recorder, -1);
  recorders_.erase(id);
}

std::vector<const Recorder*> Fleet::neighbours_of(const Recorder& recorder, size_t count) const {
  std::vector<const Recorder*> neighbours;
  auto next = recorders_.find(recorder.id);
  while (neighbours.size() < std::min(count, recorders_.size() - 1)) {
    if (++next == recorders_.end()) next = recorders_.begin();
    neighbours.push_back(&next->second);
  }
  return neighbours;
}

size_t Fleet::position(const RecorderId& id) const {
  return std::ranges::lower_bound(ring_, id, {}, &Recorder::id) - ring_.begin();
}

void Fleet::tally(const Recorder& recorder, int change) {
  const auto count_in = [&](std::map<std::string, unsigned>& by_zone) {
    if ((by_zone[recorder.info.zone()] += change) == 0) by_zone.erase(recorder.info.zone());
  };
  if (recorder.up()) up_ += change;
  if (recorder.usable()) count_in(usable_by_zone_);
  if (!recorder.draining) count_in(known_by_zone_);
}

void Spread::add(const protocol::RecorderInfo& recorder) {
  if (has_machine(recorder)) return;
  machines_.emplace_back(recorder.machine());
  if (!has_zone(recorder)) zones_.emplace_back(recorder.zone());
}

bool Spread::has_machine(const protocol::RecorderInfo& recorder) const {
  return contains(machines_, recorder.machine());
}

bool Spread::has_zone(const protocol::RecorderInfo& recorder) const {
  return contains(zones_, recorder.zone());
}

}  // namespace tickrec::gateway
