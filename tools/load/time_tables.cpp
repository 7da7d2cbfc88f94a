#include "load/time_tables.hpp"

#include <fmt/format.h>

#include "load/machine_use.hpp"

namespace tickrec::load {
namespace {

std::string quantiles(const Json& spread) {
  std::string cells;
  for (const char* quantile : {"p50", "p90", "p99", "max"}) {
    const double ms = spread.at(quantile);
    cells += ms >= kInfinitelySlow ? " never |" : fmt::format(" {:.0f} |", ms);
  }
  return cells;
}

std::string rule_under(size_t numbers) {
  std::string rule = "\n|---|";
  while (numbers-- > 0) rule += "--:|";
  return rule + "\n";
}

std::string press_table(const Json& kinds) {
  if (kinds.empty()) return "";
  std::string table =
      "\n| Presses, ms | Median | 90% | 99% | Last | Longest phase of the slowest tenth, in |" +
      rule_under(5);
  for (const auto& [kind, account] : kinds.items()) {
    const Json& took = account.at("took_ms");
    table += fmt::format("| **{}: {}** |{} |\n", kind, took.at("count").dump(), quantiles(took));
    for (const char* phase : kPressPhases) {
      const Json spread = account.at("phases_ms").value(phase, Json());
      if (spread.is_null()) continue;
      table += fmt::format("| {} |{} {} |\n", phase, quantiles(spread),
                           spread.at("longest_in_slowest_tenth").dump());
    }
  }
  return table;
}

std::string machine_table(const Json& machines) {
  if (machines.empty()) return "";
  std::string table = fmt::format(
      "\n| Cores, % | {} | Packets a second: median; 99% | MB sent a second | Connections |{}",
      fmt::join(kCoreUses, " | "), rule_under(kCoreUses.size() + 3));
  for (const auto& [key, account] : machines.items()) {
    table += fmt::format("| {} |", key);
    for (const char* use : kCoreUses)
      table += fmt::format(" {:.0f} |", account.at("percent").at(use).get<double>());
    const auto both = [&](const char* name, int digits) {
      return fmt::format(" {0:.{2}f}; {1:.{2}f} |", account.at(name).at("p50").get<double>(),
                         account.at(name).at("p99").get<double>(), digits);
    };
    table += both("packets_per_s", 0) + both("sent_mb_per_s", 1) + both("connections", 0) + "\n";
  }
  return table;
}

}  // namespace

std::string time_tables(const Json& report) {
  return press_table(report.at("presses_time")) + machine_table(report.at("machines_time"));
}

}  // namespace tickrec::load
