#include "load/recovery.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tickrec::load {

std::string phase_at(const Workload& workload, double at_s) {
  const auto any_event = [&](auto condition) {
    return std::ranges::any_of(workload.events, [&](const Event& event) {
      return event.at_s <= at_s && condition(event, event.at_s + event.for_s);
    });
  };
  if (at_s < kStartS || workload.events.empty()) return "";
  if (any_event([&](const Event& event, double ends_s) {
        return event.kind == Kind::kPause && event.target == Target::kAnyGateway && at_s < ends_s;
      })) {
    return "gateways_paused";
  }
  if (any_event([&](const Event&, double ends_s) { return at_s < ends_s + kRecoveryS; })) return "";
  return any_event([](const Event&, double) { return true; }) ? "recovered" : "before";
}

std::string period_at(const Workload& workload, double at_s) {
  if (at_s < kStartS) return "start";
  const std::string phase = phase_at(workload, at_s);
  return workload.events.empty() || phase == "before" || phase == "recovered" ? "quiet" : "events";
}

std::string stretch_at(const Workload& workload, double at_s, size_t group) {
  if (period_at(workload, at_s) == "quiet") return fmt::format("quiet, group {}", group + 1);
  const Event* last = nullptr;
  for (const Event& event : workload.events) {
    const bool lasts =
        event.at_s <= at_s && at_s <= event.at_s + std::max(event.for_s, kAftermathS);
    if (lasts && (last == nullptr || last->at_s <= event.at_s)) last = &event;
  }
  return last == nullptr ? "" : fmt::format("with the {} at {} s", name_of(last->kind), last->at_s);
}

void sample_in_phase(Tally& tally, const Workload& workload, double at_s, const std::string& name,
                     double value) {
  if (const std::string phase = phase_at(workload, at_s); !phase.empty())
    tally.sample(phase + "." + name, value);
}

}  // namespace tickrec::load
