#include "load/gates.hpp"

#include <algorithm>

#include "load/figures.hpp"
#include "load/repairs.hpp"
#include "tick_gate/tick_gate.hpp"

namespace tickrec::load {
namespace {

// Builds one gate from the conditions that it needs.
class GateCheck {
 public:
  GateCheck(const Json& report, std::string name)
      : report_(report), gate_{.name = std::move(name)} {}

  GateCheck& none_of(std::initializer_list<const char*> counts) {
    for (const char* count : counts) {
      needs(figure(report_, count) == 0, fmt::format("{} {}", figure(report_, count), count));
    }
    return *this;
  }
  GateCheck& needs(bool condition, const std::string& otherwise) {
    if (condition) return *this;
    gate_.evidence += (gate_.held ? "" : ", ") + otherwise;
    gate_.held = false;
    return *this;
  }
  Gate or_else(const std::string& evidence) {
    if (gate_.held) gate_.evidence = evidence;
    return gate_;
  }

 private:
  const Json& report_;
  Gate gate_;
};

Gate shedding_gate(const Json& report) {
  const auto count = [&](const std::string& name) { return figure(report, "screenshots/" + name); };
  const std::string account = fmt::format("{} screenshots offered, {} stored, {} dropped",
                                          count("offered"), count("stored"), count("dropped"));
  const bool may_vanish = figure(report, "evicted_bytes") > 0 || report["run"]["loses_files"];
  return GateCheck(report, "Honest shedding")
      .needs(count("offered") == count("stored") + count("dropped"), account)
      .none_of({"screenshots/mismatched"})
      // A bot that never gets a ticket from its room has nothing to offer screenshots to.
      .needs(count("offered") >= count("due") / 2,
             fmt::format("only {} of {} due were offered", count("offered"), count("due")))
      .needs(may_vanish || count("gone") == 0,
             fmt::format("{} said to be stored are not", count("gone")))
      .needs(may_vanish || count("unchecked") == 0,
             fmt::format("{} said to be stored could not be checked", count("unchecked")))
      .or_else(account);
}

Gate answered_gate(const Json& report, bool enforced) {
  constexpr double kMostUnanswered = 0.001;
  const double excused = figure(report, "unanswered_while_cut_off");
  const double owed = presses_with_room(report) + figure(report, "refused/share_full") - excused;
  const double missing = figure(report, "unanswered") - excused;
  const std::string account = fmt::format("{} of {} presses had no answer in 10 s", missing, owed);
  Gate gate = GateCheck(report, "Answered")
                  .needs(missing <= kMostUnanswered * owed, account)
                  .none_of({"marks_listed_late", "unlisted_marks"})
                  .or_else(account + ", and every saved mark was listed in time");
  // A mark that the audit finds in no list is wrong at any speed.
  gate.enforced = enforced || figure(report, "unlisted_marks") > 0;
  return gate;
}

// Part 1 is capture-bench's.
Gate judge_tick(const Json& report, const TickRule& rule) {
  GateCheck check(report, "Tick");
  std::string all;
  const auto part = [&](bool held, const std::string& evidence) {
    check.needs(held, evidence);
    all += (all.empty() ? "" : "; ") + evidence;
  };
  const auto at_most = [&](double limit_us, std::string_view name, const std::string& path) {
    const double us = figure(report, path);
    part(us <= limit_us, fmt::format("{} {}", name, shown(us, "us")));
  };
  at_most(tick_gate::kMostWorkUs, "dearest step priced at", "priced_us/max");
  at_most(tick_gate::kMostSleepUs, "longest sleep", "slept_us/max");
  for (const std::string weight : {"light", "heavy"}) {
    if (!report.contains(weight)) continue;
    at_most(tick_gate::margin_us(weight == "heavy"), weight + " p99.9",
            weight + "/added_cpu_us/p999");
  }
  if (report.contains("control")) {
    std::vector<int64_t> excess = excess_slow_steps(report);
    excess.insert(excess.end(), rule.earlier_excess.begin(), rule.earlier_excess.end());
    const double chance = tick_gate::chance_of(excess);
    part(chance > tick_gate::kSignificance,
         fmt::format("{} slow steps against the control's {}, p = {:.2g}",
                     figure(report, "slow_steps"), figure(report, "control/slow_steps"), chance));
  } else {
    all += "; part 3 needs --with-control";
  }
  Gate gate = check.or_else(all);
  gate.enforced = rule.enforced && report["run"]["recorded"];
  return gate;
}

// Like Tick it depends on speeds, so it is not `enforced` on a busy machine.
Gate recovery_gate(const Json& report, bool enforced) {
  constexpr double kMostSlowing = 1.25;
  GateCheck check(report, "Recovers");
  std::string all;
  const auto compare = [&](const std::string& phase, const std::string& name) {
    const double before = figure(report, "before/" + name + "/p99");
    const double after = figure(report, phase + "/" + name + "/p99");
    if (before == 0 || after == 0) return;
    const std::string evidence =
        fmt::format("{} {} before, {} {}", name, shown(before, "ms"), shown(after, "ms"), phase);
    check.needs(after < kInfinitelySlow && after <= kMostSlowing * before, evidence);
    all += (all.empty() ? "" : "; ") + evidence;
  };
  for (const char* name : {"f8_to_rerun_ms", "ack_ms", "search_ms"}) compare("recovered", name);
  compare("gateways_paused", "f8_to_rerun_ms");
  Gate gate = check.or_else(all.empty() ? "no event had 30 quiet seconds after it" : all);
  gate.enforced = enforced;
  return gate;
}

}  // namespace

std::vector<int64_t> excess_slow_steps(const Json& report) {
  std::vector<int64_t> excess;
  for (const Json& count : report.value("excess_slow_steps", Json::object()))
    excess.push_back(count);
  return excess;
}

std::vector<Gate> judge_gates(const Json& report, const TickRule& tick) {
  const auto count = [&](const char* name) { return figure(report, name); };
  const std::string repair = "repair took " + shown(count("repair_ms/max"), "ms");
  const std::string disk =
      fmt::format("{:.1f} MB of {} MB at the peak", count("peak_disk_mb"), count("run/budget_mb"));
  return {
      GateCheck(report, "Exact")
          .none_of({"hash_mismatches", "wrong_patch_reports", "wrong_windows"})
          .or_else(fmt::format("{} re-runs, {} patched", count("reruns"), count("patched_reruns"))),
      answered_gate(report, tick.answered_is_enforced),
      GateCheck(report, "Durable")
          .none_of({"lost_marks", "unchecked_marks", "too_few_copies", "releases_undone"})
          .needs(count("repair_ms/max") <= 1000 * kRepairPromiseS, repair)
          .or_else(fmt::format("{} marks listed, {} re-run{}", count("audit/held"),
                               count("audit/reruns"),
                               count("repair_ms/count") > 0 ? ", " + repair : "")),
      GateCheck(report, "No guessing")
          .none_of({"reruns_across_gap", "unexplained_gaps"})
          .or_else(fmt::format("{} gaps, {} re-runs refused at one", count("log_gaps"),
                               count("reruns_refused_at_gap"))),
      GateCheck(report, "Budget")
          .needs(count("peak_disk_mb") <= count("run/budget_mb"), disk)
          .none_of({"early_share_full"})
          .or_else(disk),
      judge_tick(report, tick),
      shedding_gate(report),
      recovery_gate(report, tick.enforced),
      // Without this one, a product could pass the others by doing nothing.
      GateCheck(report, "Ran as written")
          .none_of({"rooms_died", "servers_died", "prefill_incomplete", "faults_missed",
                    "out_of_time", "ledger_entries_lost", "machines_missing"})
          .needs(count("acknowledged") > 0 || presses_with_room(report) == 0,
                 "no press was acknowledged")
          .or_else(fmt::format("{} rooms started, faults {}", count("rooms"),
                               report.value("faults", Json::object()).dump())),
  };
}

bool all_held(const std::vector<Gate>& gates) {
  return std::ranges::all_of(gates, [](const Gate& gate) { return gate.held || !gate.enforced; });
}

}  // namespace tickrec::load
