#include "load/press_trace.hpp"

#include <algorithm>

#include "load/tally.hpp"

namespace tickrec::load {
namespace {

Json account_of(std::vector<const PressTrace*> presses) {
  Spread all;
  std::map<std::string, Spread> phases;
  for (const PressTrace* press : presses) all.add(press->took_ms);
  std::erase_if(presses, [](const PressTrace* press) { return press->phases_ms.empty(); });
  std::ranges::sort(presses, {}, &PressTrace::took_ms);
  std::map<std::string, int> longest;
  for (size_t rank = 0; rank < presses.size(); ++rank) {
    const PhaseTimes& times = presses[rank]->phases_ms;
    for (const auto& [phase, ms] : times) phases[phase].add(ms);
    if (rank >= presses.size() * 9 / 10)
      ++longest[std::ranges::max_element(times, {}, &PhaseTimes::value_type::second)->first];
  }
  Json account{{"took_ms", all.summary()}, {"phases_ms", Json::object()}};
  for (const auto& [phase, spread] : phases) {
    account["phases_ms"][phase] = spread.summary();
    account["phases_ms"][phase]["longest_in_slowest_tenth"] = longest[phase];
  }
  return account;
}

}  // namespace

PhaseTimes phases_of_rerun(const Json& rerun, double wall_ms) {
  const Json own = rerun.value("times_ms", Json::object());
  const Json pieces = rerun.value("pieces", Json::array());
  const auto ends_ms = [](const Json& piece) { return piece.value("ended_ms", piece.at("ms")); };
  const Json last =
      pieces.empty() ? own : std::ranges::max_element(pieces, {}, ends_ms)->at("times_ms");
  PhaseTimes phases{{"command", wall_ms - own.value("total", 0.0) + own.value("start", 0.0)},
                    {"find", own.value("locate", 0.0) + own.value("probe", 0.0)},
                    {"dispatch", 0}};
  for (const char* phase : {"restore", "catch_up", "play"}) phases[phase] = last.value(phase, 0.0);
  if (!pieces.empty()) phases["dispatch"] = own.value("workers", 0.0) - last.value("total", 0.0);
  return phases;
}

Json account_of_presses(const std::vector<PressTrace>& presses) {
  std::map<std::string, std::vector<const PressTrace*>> by_kind;
  for (const PressTrace& press : presses) {
    if (press.took_ms == 0) continue;
    by_kind["all"].push_back(&press);
    by_kind[press.kind].push_back(&press);
    if (!press.stretch.empty()) by_kind[press.stretch].push_back(&press);
  }
  Json accounts = Json::object();
  for (auto& [kind, some] : by_kind) accounts[kind] = account_of(std::move(some));
  return accounts;
}

}  // namespace tickrec::load
