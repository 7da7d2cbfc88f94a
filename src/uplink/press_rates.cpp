#include "uplink/press_rates.hpp"

namespace tickrec::uplink {
namespace {

struct Tier {
  double presses_per_second;
  uint32_t share_percent;
};

// Any press may fill 95%. The first is a very busy person, and the second a script or a stuck key.
constexpr std::array kTiers{Tier{1.0 / 60, 85}, Tier{1.0 / 5, 65}};
// Someone who sees a bug may well press several times in a row.
constexpr double kBurst = 10;

}  // namespace

uint32_t PressRates::count(const shared_memory::Press& press, os::Time now) {
  std::erase_if(allowances_, [&](const auto& entry) { return entry.second.is_full(now); });
  // A flooder may change its name, or join again as another client, so both are counted.
  std::vector<std::string> identities{fmt::format("client {}", press.client)};
  if (!press.tester.empty()) identities.push_back("tester " + press.tester);

  uint32_t percent = 0;
  for (const Tier& tier : kTiers) {
    for (const std::string& who : identities) {
      os::Allowance& allowance =
          allowances_.try_emplace({who, tier.share_percent}, tier.presses_per_second, kBurst)
              .first->second;
      allowance.spend(now, 1);
      if (allowance.ready_at() > now) percent = tier.share_percent;
    }
  }
  return percent;
}

}  // namespace tickrec::uplink
