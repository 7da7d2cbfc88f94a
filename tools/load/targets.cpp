#include "load/targets.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "load/repairs.hpp"

namespace tickrec::load {
namespace {

constexpr size_t kNotesShown = 8;

// The number at a JSON pointer without its first slash, or 0.
double figure(const Json& report, const std::string& path) {
  return report.value(Json::json_pointer("/" + path), 0.0);
}

std::string shown(double value, std::string_view unit) {
  if (value >= kInfinitelySlow) return "never";
  return fmt::format("{:.{}f} {}", value, value < 100 ? 1 : 0, unit);
}

// The presses that the product should have acknowledged.
double presses_with_room(const Json& report) {
  return figure(report, "presses") - figure(report, "after_room_ended") -
         figure(report, "cut_off_by_crash") - figure(report, "refused/share_full");
}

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
      .or_else(account);
}

// How many slow steps the machines' own stalls would make. It informs, and excuses nothing.
std::string stalls_expected(const Json& report) {
  const double stalls = figure(report, "arithmetic/stalls_over_2ms");
  if (stalls == 0) return "";
  return fmt::format("; {} stalls in the game's arithmetic predict {:.1f}", stalls,
                     stalls * figure(report, "arithmetic/rest_of_steps_cpu_s") /
                         figure(report, "arithmetic/cpu_s"));
}

Gate tick_gate(const Json& report, const TickRule& rule) {
  const auto slow_steps = [&](const std::string& whose) {
    return fmt::format("{} steps over 2 ms, worst {}", figure(report, whose + "steps_over_2ms"),
                       shown(figure(report, whose + "added_cpu_us/max"), "us"));
  };
  const bool beside = report.contains("control");
  const double allowed =
      beside ? figure(report, "control/steps_over_2ms") : rule.control_steps_over_2ms;
  std::string evidence =
      beside ? fmt::format("{}; unrecorded beside them: {}", slow_steps(""), slow_steps("control/"))
             : fmt::format("{} ({} unrecorded)", slow_steps(""), allowed);
  evidence += stalls_expected(report);
  Gate gate = GateCheck(report, "Tick")
                  .needs(figure(report, "steps_over_2ms") <= allowed, evidence)
                  .or_else(evidence);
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

struct Goal {
  double must = 0;  // 0 means that there is no target.
  double aim = 0;
};

struct SpeedTarget {
  const char* name;
  const char* spread;
  const char* quantile;
  Goal on_one_computer;
  Goal on_a_fleet;
  const char* unit;
};

// clang-format off
constexpr std::array<SpeedTarget, 15> kSpeedTargets{{
    {"F8-to-rerun, p99 of all presses",   "f8_to_rerun_ms_all",      "p99",  {},           {3000, 1500}, "ms"},
    {"F8-to-rerun, ordinary presses",     "f8_to_rerun_ms",          "p99",  {900, 400},   {1500, 1000}, "ms"},
    {"F8-to-rerun at a fault",            "f8_to_rerun_ms_at_fault", "p99",  {},           {4000, 2000}, "ms"},
    {"F8-to-rerun in a burst",            "f8_to_rerun_ms_in_burst", "p99",  {},           {4000, 2000}, "ms"},
    {"F8-to-rerun in the first 10 s",     "f8_to_rerun_ms_at_start", "p99",  {2000, 1000}, {4000, 2000}, "ms"},
    {"Acknowledgement, p99",              "ack_ms",                  "p99",  {100, 30},    {100, 30},    "ms"},
    {"Acknowledgement at a fault",        "ack_ms_at_fault",         "p99",  {1000, 300},  {1000, 300},  "ms"},
    {"Acknowledgement in a burst",        "ack_ms_in_burst",         "p99",  {},           {},           "ms"},
    {"Acknowledgement in the first 10 s", "ack_ms_at_start",         "p99",  {},           {2000, 1000}, "ms"},
    {"Patched re-run, p99",               "patched_rerun_ms",        "p99",  {1000, 700},  {},           "ms"},
    {"Re-run in a burst of re-runs",      "old_mark_rerun_ms",       "p99",  {},           {},           "ms"},
    {"Unmarked moment restored, p99",     "unmarked_restore_ms",     "p99",  {2500, 1000}, {},           "ms"},
    {"Added to a step, p99.9",            "added_cpu_us",            "p999", {500, 250},   {500, 250},   "us"},
    {"Added to a step, wall clock",       "added_wall_us",           "p999", {},           {},           "us"},
    {"Gateways' cores busy, median",      "gateway_machine_busy_percent", "p50", {},       {33, 0},      "%"},
}};
// clang-format on

// A `must` of 0 means that there is no target.
std::string row(std::string_view name, double value, std::string_view unit, double must, double aim,
                const std::string& detail) {
  const char* verdict = must == 0       ? ""
                        : value <= aim  ? "aim met"
                        : value <= must ? "met"
                                        : "MISSED";
  return fmt::format("  {:<34}{:>10}{:>10}  {:<8} {}\n", name, shown(value, unit),
                     must == 0 ? "" : shown(must, unit), verdict, detail);
}

std::string speed_rows(const Json& report) {
  std::string rows;
  for (const SpeedTarget& target : kSpeedTargets) {
    const Json spread = report.value(target.spread, Json{{"count", 0}});
    if (spread["count"] == 0) continue;
    const Goal& goal =
        figure(report, "run/drivers") > 1 ? target.on_a_fleet : target.on_one_computer;
    rows += row(target.name, spread[target.quantile], target.unit, goal.must, goal.aim,
                fmt::format("median {}, worst {}, of {}", shown(spread["p50"], target.unit),
                            shown(spread["max"], target.unit), spread["count"].dump()));
  }
  if (report.contains("burst_answered_ms"))
    rows += row("Burst, first press to last answer", report["burst_answered_ms"], "ms", 2000, 1200,
                "the target is for 500 in one second");
  const double judged = presses_with_room(report);
  if (judged > 0) {
    const double in_full = figure(report, "acknowledged") - figure(report, "shortened");
    rows += row("Presses not saved in full", 100 * (1 - in_full / judged), "%", 0.1, 0,
                "while the share had room");
  }
  return rows;
}

std::string cost_rows(const Json& report) {
  const bool settled = figure(report, "room_seconds") > 0;
  const Json& phase = settled ? report : report.at("at_start");
  const std::string when =
      settled ? "after the first 60 s" : "in the first 60 s, which have no target";
  const double target = settled ? 1 : 0;
  double written = 0;
  for (const auto& [kind, bytes] : phase["bytes_written"].items()) {
    if (kind != "screenshots") written += bytes.get<double>();
  }
  const double naive = std::max(1.0, figure(phase, "naive_bytes"));
  return row("Recording CPU of a room", phase["recording_cpu_percent"], "%", 2 * target, 0.7,
             when) +
         row("Bytes written, against naive", 100 * written / naive, "%", 5 * target, 2.5, when) +
         row("Recording memory of a room", report["recording_memory_mb"], "MB", 60, 40, "");
}

std::string presses_line(const Json& report) {
  const auto count = [&](const char* name) { return figure(report, name); };
  const double apart = count("after_room_ended") + count("cut_off_by_crash");
  return fmt::format(
      "{} presses: {} acknowledged ({} shortened), refused {}, {} unanswered, {} met an ended "
      "room\n"
      "{} steps: {} late, {} unhashed\n",
      count("presses"), count("acknowledged"), count("shortened"), report["refused"].dump(),
      count("unanswered"), apart, count("steps"), count("late_steps"), count("unhashed_steps"));
}

}  // namespace

std::vector<Gate> judge_gates(const Json& report, const TickRule& tick) {
  const auto count = [&](const char* name) { return figure(report, name); };
  const std::string repair = "repair took " + shown(count("repair_ms/max"), "ms");
  const std::string disk =
      fmt::format("{:.1f} MB of {} MB at the peak", count("peak_disk_mb"), count("run/budget_mb"));
  return {
      GateCheck(report, "Exact")
          .none_of({"hash_mismatches", "wrong_patch_reports", "wrong_windows"})
          .or_else(fmt::format("{} re-runs, {} patched", count("reruns"), count("patched_reruns"))),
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
      tick_gate(report, tick),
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

std::string summary(const Json& report, const std::vector<Gate>& gates) {
  const Json& run = report.at("run");
  std::string text =
      fmt::format("{}: {} rooms, {} recorders, {} s{}\n", run["workload"].get<std::string>(),
                  figure(run, "rooms"), figure(run, "recorders"), figure(run, "duration_s"),
                  !run["recorded"]    ? ", unrecorded"
                  : !run["encrypted"] ? ", not encrypted"
                                      : "");
  text += presses_line(report) + "\nGates\n";
  for (const Gate& gate : gates) {
    const char* verdict = gate.held ? "held" : gate.enforced ? "FAILED" : "failed, not enforced:";
    text += fmt::format("  {:<16} {:<6} {}\n", gate.name, verdict, gate.evidence);
  }
  text += fmt::format("\n{:<36}{:>10}{:>10}\n", "Against the reference room's targets", "measured",
                      "must");
  text += speed_rows(report) + cost_rows(report);
  const Json& notes = report.at("notes");
  for (size_t i = 0; i < std::min(notes.size(), kNotesShown); ++i) {
    text += fmt::format("{}{:.160}\n", i == 0 ? "\n" : "", notes[i].get<std::string>());
  }
  return text;
}

}  // namespace tickrec::load
