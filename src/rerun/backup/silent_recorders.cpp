#include "rerun/backup/silent_recorders.hpp"

#include <set>

#include "protocol/spread.hpp"

namespace tickrec::rerun {

SilentRecorders::SilentRecorders(const Cluster& cluster) {
  const auto status = cluster.real.run(cluster.gateways.call(protocol::GetStatus()));
  copies_ = status.copies();
  std::set<os::Address> answering;
  std::set<std::string> zones, silent_zones;
  for (const protocol::RecorderStatus& each : status.recorders()) {
    if (each.up()) answering.insert(each.recorder().address());
    if (each.up() && !each.draining() && !each.recorder().zone().empty())
      zones.insert(each.recorder().zone());
  }
  for (const protocol::RecorderStatus& each : status.recorders()) {
    if (each.fenced() || answering.contains(each.recorder().address())) continue;
    silent_.push_back(each.recorder());
    silent_zones.insert(each.recorder().zone());
  }
  has_other_zone_ = silent_zones.size() == 1 && !silent_zones.begin()->empty() &&
                    zones.size() > zones.count(*silent_zones.begin());
}

bool SilentRecorders::could_hide_a_mark() const {
  return protocol::Spread(silent_).machines() >= copies_ && !has_other_zone_;
}

}  // namespace tickrec::rerun
