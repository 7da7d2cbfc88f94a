#include "load/repairs.hpp"

#include <algorithm>

namespace tickrec::load {
namespace {

// A recorder that starts on an old disk needs this long to tell the gateways what it lacks.
constexpr double kFirstLookS = 3;

}  // namespace

std::set<std::string> Repairs::short_of_copies(const Holders& marks) const {
  std::set<std::string> found;
  for (const auto& [id, holders] : marks) {
    std::set<std::string> left(holders.begin(), holders.end());
    std::erase_if(left, [&](const std::string& machine) { return destroyed_.contains(machine); });
    if (left.size() < kCopies) found.insert(id);
  }
  return found;
}

os::Task<> Repairs::time(double lost_s) {
  co_await run_.sleep_until(lost_s + kFirstLookS);
  // There is nothing to time while too few recorders are left to repair onto.
  while (run_.layout.up(Role::kRecorder, run_.now_s()).size() < kCopies) {
    if (run_.now_s() > run_.workload.duration_s) co_return;
    co_await run_.sleep(1s);
    lost_s = run_.now_s();
  }
  std::optional<std::set<std::string>> waiting;
  while (run_.now_s() < lost_s + kRepairPatienceS) {
    const os::Time asked = run_.loop().now();
    auto marks = co_await os::attempt(list_marks(run_, ""));
    if (marks) {
      const std::set<std::string> now_short = short_of_copies(*marks);
      if (!waiting) waiting = now_short;
      std::erase_if(*waiting, [&](const std::string& id) { return !now_short.contains(id); });
      if (waiting->empty())
        co_return run_.findings.cluster.sample("repair_ms", 1000 * (run_.now_s() - lost_s));
    }
    // A long list is work for a gateway, so it is asked for less often.
    co_await run_.sleep(std::clamp<os::Duration>(4 * (run_.loop().now() - asked), 500ms, 5s));
  }
  run_.findings.cluster.sample("repair_ms", kInfinitelySlow);
  const bool known = waiting.has_value();
  run_.findings.fault(
      run_.findings.cluster, "repairs_unfinished",
      known ? fmt::format("{} marks are short, such as {}", waiting->size(), *waiting->begin())
            : "no gateway would list the marks");
}

}  // namespace tickrec::load
