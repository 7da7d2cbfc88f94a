#include "gateway/index/fleet.hpp"

#include <algorithm>
#include <ranges>

#include "gateway/index/timing.hpp"
#include "protocol/known_zones.hpp"
#include "protocol/repair_planner.hpp"

namespace tickrec::gateway {
namespace {

constexpr size_t kZonesNamed = 5;
constexpr size_t kMostInARow = 32;
// A report costs a gateway's machine 0.1 ms in a batch and 0.25 ms alone, so each of these is
// about 5% of a core.
constexpr size_t kHeartbeatsEachSecond = 200;
constexpr size_t kNewsEachSecond = 500;
constexpr int kBatchesInHeartbeat = 5;

}  // namespace

void Recorder::end_idle_streams(os::Time now) {
  const os::Time idle_since = now - kStreamIdle - slowed_by;
  for (auto stream = streams.begin(); stream != streams.end();)
    stream = stream->second.grew <= idle_since ? streams.erase(stream) : std::next(stream);
}

Recorder& Fleet::expect(const protocol::RecorderInfo& info) {
  const RecorderId id(info.id());
  const auto [at, added] = recorders_.try_emplace(id);
  Recorder& recorder = at->second;
  if (added) {
    recorder.id = id;
    recorder.info = info;
    recorder.last_up = recorder.last_heard = clock_.now() - kSilence;
    count(recorder, true);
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
  TICKREC_ASSERT(!recorder.up());
  count(recorder, false);
  recorders_.erase(id);
}

void Fleet::describe(Recorder& recorder, const protocol::RecorderInfo& info,
                     const protocol::Usage& usage) {
  const auto change = [&] {
    recorder.info = info;
    recorder.usage = usage;
  };
  const bool counts_as_before =
      info.zone() == recorder.info.zone() && usage.trouble() == recorder.usage.trouble();
  const bool has_grown = usage.largest_window_bytes() > recorder.usage.largest_window_bytes();
  counts_as_before ? change() : update(recorder, change);
  if (has_grown && recorder.crowded()) outsized_at_ = clock_.now();
}

std::vector<const Recorder*> Fleet::neighbours_of(const Recorder& recorder, size_t machines) const {
  std::vector<const Recorder*> neighbours;
  // Folders that have moved together must find each other. Any other recorder would name a fenced
  // one to later gateways, which would wait for it.
  const bool names_fenced = recorder.fenced && !recorder.usage.awaits_admission();
  auto next = recorders_.find(recorder.id);
  for (Spread spread; spread.machines() < machines && neighbours.size() < kMostInARow;) {
    if (++next == recorders_.end()) next = recorders_.begin();
    if (next->first == recorder.id) break;
    if (next->second.fenced && !names_fenced) continue;
    neighbours.push_back(&next->second);
    spread.add(next->second.info);
  }
  for (const auto& [zone, members] : known_by_zone_ | std::views::take(kZonesNamed)) {
    const bool named = std::ranges::any_of(neighbours, [&zone = zone](const Recorder* neighbour) {
      return neighbour->info.zone() == zone;
    });
    if (!named && zone != recorder.info.zone()) neighbours.push_back(find(*members.begin()));
  }
  return neighbours;
}

bool Fleet::knows_all_zones(unsigned copies) const {
  Spread heard;
  size_t staying = 0;
  size_t staying_up = 0;
  for (const auto& [id, recorder] : recorders_) {
    if (recorder.up() && heard.machines() < copies) heard.add(recorder.info);
    staying += recorder.draining ? 0 : 1;
    staying_up += recorder.up() && !recorder.draining ? 1 : 0;
    // No need to read a large fleet to its end.
    if (heard.machines() == copies && 2 * staying_up > recorders_.size()) return true;
  }
  return protocol::knows_all_zones(heard.machines(), staying_up, staying, copies);
}

unsigned Fleet::unheard() const {
  if (clock_.now() > paused_at_ + kGrace) return silent();
  return std::ranges::count_if(recorders_ | std::views::values, [](const Recorder& recorder) {
    return !recorder.fenced && (!recorder.up() || recorder.reports < recorder.current_at);
  });
}

void Fleet::note_pause() {
  paused_at_ = clock_.now();
  for (auto& [id, recorder] : recorders_) recorder.current_at = recorder.reports + 2;
}

bool Fleet::all_running_since(os::Time time) const {
  return std::ranges::all_of(recorders_ | std::views::values, [time](const Recorder& recorder) {
    return recorder.up() && recorder.started <= time;
  });
}

std::chrono::seconds Fleet::heartbeat() const {
  const std::chrono::seconds wanted((all().size() + kHeartbeatsEachSecond - 1) /
                                    kHeartbeatsEachSecond);
  return std::clamp(wanted, kHeartbeat, protocol::kSlowestHeartbeat);
}

std::chrono::milliseconds Fleet::news_gap() const {
  return std::chrono::milliseconds(1000 * all().size() / kNewsEachSecond);
}

os::Duration Fleet::batch_time() const {
  return std::min<os::Duration>(os::Duration(heartbeat()) / kBatchesInHeartbeat, kHeartbeat);
}

size_t Fleet::position(const RecorderId& id) const { return protocol::position_on(ring_, id); }

void Fleet::count(const Recorder& recorder, bool in) {
  const auto count_in = [&](ByZone& by_zone) {
    std::set<RecorderId>& members = by_zone[recorder.info.zone()];
    if (in) {
      members.insert(recorder.id);
    } else if (members.erase(recorder.id); members.empty()) {
      by_zone.erase(recorder.info.zone());
    }
  };
  if (recorder.fenced) fenced_ += in ? 1 : -1;
  if (recorder.up() && !recorder.fenced) up_ += in ? 1 : -1;
  if (recorder.usable() && !recorder.info.zone().empty()) count_in(usable_by_zone_);
  if (!recorder.draining && !recorder.fenced) count_in(known_by_zone_);
}

}  // namespace tickrec::gateway
