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
  recorders_.erase(id);
}

unsigned Fleet::silent() const {
  return std::ranges::count_if(recorders_, [](const auto& entry) { return !entry.second.up(); });
}

size_t Fleet::position(const RecorderId& id) const {
  return std::ranges::lower_bound(ring_, id, {}, &Recorder::id) - ring_.begin();
}

void Fleet::join_ring(const Recorder& recorder) {
  ring_.insert(ring_.begin() + position(recorder.id), &recorder);
  ++usable_by_zone_[recorder.info.zone()];
}

void Fleet::leave_ring(const Recorder& recorder, const std::string& zone) {
  ring_.erase(ring_.begin() + position(recorder.id));
  if (--usable_by_zone_.at(zone) == 0) usable_by_zone_.erase(zone);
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
