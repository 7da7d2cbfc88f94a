#include "load/repair_watch.hpp"

namespace tickrec::load {

void RepairWatch::see(const Holders& marks, const std::set<std::string>& destroyed, double at_s) {
  const bool is_first = !progress_s_;
  std::set<std::string> still_waiting;
  std::set<std::string> still_without_source;
  for (const auto& [id, holders] : marks) {
    if (!is_first && !waiting_.contains(id)) continue;
    std::set<std::string> left(holders.begin(), holders.end());
    std::erase_if(left, [&](const std::string& machine) { return destroyed.contains(machine); });
    if (left.size() < kCopies) still_waiting.insert(id);
    if (left.empty() && (is_first || without_source_.contains(id))) still_without_source.insert(id);
  }
  if (is_first || still_waiting != waiting_) progress_s_ = at_s;
  waiting_ = std::move(still_waiting);
  without_source_ = std::move(still_without_source);
}

}  // namespace tickrec::load
