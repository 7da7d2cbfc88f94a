#include "protocol/retry.hpp"

namespace tickrec::protocol {

std::vector<size_t> silent_last(const os::Detector& detector, const std::vector<os::Address>& peers,
                                size_t first) {
  std::vector<size_t> order(peers.size());
  for (size_t turn = 0; turn < order.size(); ++turn)
    order[turn] = (first % order.size() + turn) % order.size();
  std::ranges::stable_partition(
      order, [&](size_t place) { return detector.health(peers[place]) != os::Health::kSilent; });
  return order;
}

}  // namespace tickrec::protocol
