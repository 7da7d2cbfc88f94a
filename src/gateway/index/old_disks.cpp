#include "gateway/index/old_disks.hpp"

#include <algorithm>

namespace tickrec::gateway {

os::Time all_up_since(const Fleet& fleet, unsigned copies) {
  os::Time since = os::Time::min();
  Spread heard;
  for (const auto& [id, recorder] : fleet.all()) {
    if (recorder.is_given_up()) continue;
    if (!recorder.up()) return os::kNever;
    since = std::max(since, recorder.up_since);
    if (heard.machines() < copies) heard.add(recorder.info);
  }
  return heard.machines() < copies ? os::kNever : since;
}

std::vector<const Recorder*> doubted_recorders(
    const Fleet& fleet, const std::function<bool(const Recorder&)>& is_missed) {
  os::Time all_known_until = os::kNever;
  std::set<std::string_view> missed_machines;
  for (const auto& [id, recorder] : fleet.all()) {
    if (!is_missed(recorder)) continue;
    all_known_until = std::min(all_known_until, recorder.known_until);
    missed_machines.insert(recorder.info.machine());
  }
  std::vector<const Recorder*> doubted;
  for (const auto& [id, recorder] : fleet.all()) {
    if (!recorder.has_met_all && recorder.started > all_known_until && !recorder.is_given_up() &&
        !missed_machines.contains(recorder.info.machine()))
      doubted.push_back(&recorder);
  }
  return doubted;
}

}  // namespace tickrec::gateway
