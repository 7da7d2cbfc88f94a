#include "load/targets.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "load/figures.hpp"
#include "load/report.hpp"
#include "tick_gate/tick_gate.hpp"

namespace tickrec::load {
namespace {

constexpr size_t kNotesShown = 8;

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
constexpr std::array<SpeedTarget, 21> kSpeedTargets{{
    {"F8-to-rerun, p99 of all presses",   "f8_to_rerun_ms_all",      "p99",  {},           {2500, 1500}, "ms"},
    {"F8-to-rerun, ordinary presses",     "f8_to_rerun_ms",          "p99",  {500, 300},   {1500, 800},  "ms"},
    {"F8-to-rerun at a fault",            "f8_to_rerun_ms_at_fault", "p99",  {},           {3000, 2000}, "ms"},
    {"F8-to-rerun in a burst",            "f8_to_rerun_ms_in_burst", "p99",  {},           {3000, 2000}, "ms"},
    {"F8-to-rerun in the first 10 s",     "f8_to_rerun_ms_at_start", "p99",  {1500, 1000}, {3000, 2000}, "ms"},
    {"A mark re-run a minute later",      "reopened_mark_ms",        "p99",  {500, 300},   {1500, 800},  "ms"},
    {"Acknowledgement, p99",              "ack_ms",                  "p99",  {100, 30},    {300, 100},   "ms"},
    {"Acknowledgement at a fault",        "ack_ms_at_fault",         "p99",  {1000, 300},  {1000, 300},  "ms"},
    {"Acknowledgement in a burst",        "ack_ms_in_burst",         "p99",  {},           {1000, 300},  "ms"},
    {"Acknowledgement in the first 10 s", "ack_ms_at_start",         "p99",  {},           {2000, 1000}, "ms"},
    {"Patched re-run, p99",               "patched_rerun_ms",        "p99",  {1000, 700},  {},           "ms"},
    {"A confirmed pass, p99",             "confirmed_pass_ms",       "p99",  {},           {},           "ms"},
    {"Steps that it played, median",      "confirmed_steps",         "p50",  {},           {},           ""},
    {"Re-run in a burst of re-runs",      "old_mark_rerun_ms",       "p99",  {},           {},           "ms"},
    {"Unmarked moment restored, p99",     "unmarked_restore_ms",     "p99",  {2500, 1000}, {},           "ms"},
    {"Added to a step, p99.9",            "added_cpu_us",            "p999", {500, 150},   {500, 150},   "us"},
    {"Added to a step, wall clock",       "added_wall_us",           "p999", {},           {},           "us"},
    {"Gateways' cores busy, median",      "gateway_machine_busy_percent", "p50", {},       {50, 25},     "%"},
    {"A search, p99",                     "search_ms",               "p99",  {},           {1000, 200},  "ms"},
    {"status, p99",                       "status_ms",               "p99",  {},           {1000, 200},  "ms"},
    {"The ledger takes changes",          "ledger_ready_s",          "max",  {},           {30, 10},     "s"},
}};
// clang-format on

std::string row(std::string_view name, double value, std::string_view unit, Goal goal,
                const std::string& detail) {
  const char* verdict = goal.must == 0       ? ""
                        : value <= goal.aim  ? "aim met"
                        : value <= goal.must ? "met"
                                             : "MISSED";
  return fmt::format("  {:<34}{:>10}{:>10}  {:<8} {}\n", name, shown(value, unit),
                     goal.must == 0 ? "" : shown(goal.must, unit), verdict, detail);
}

std::string spread_row(std::string_view name, const Json& spread, const char* quantile,
                       std::string_view unit, Goal goal) {
  if (spread.value("count", 0) == 0) return "";
  return row(name, spread[quantile], unit, goal,
             fmt::format("median {}, worst {}, of {}", shown(spread["p50"], unit),
                         shown(spread["max"], unit), spread["count"].dump()));
}

std::string must_be_none_row(std::string_view name, double count, const std::string& detail) {
  return fmt::format("  {:<34}{:>10}{:>10}  {:<8} {}\n", name, count, 0,
                     count == 0 ? "met" : "MISSED", detail);
}

std::string unhashed_row(const Json& rooms) {
  return must_be_none_row(
      "Unhashed steps", figure(rooms, "unhashed_steps"),
      fmt::format("of {}, {} late", figure(rooms, "steps"), figure(rooms, "late_steps")));
}

std::string late_steps_row(const Json& rooms, Goal goal) {
  const double late = figure(rooms, "later_steps_late") - figure(rooms, "control/later_steps_late");
  return row("Late steps after the first 10 s",
             100 * late / std::max(1.0, figure(rooms, "later_steps")), "%", goal,
             rooms.contains("control") ? "beyond the control's" : "with no control's taken off");
}

// What a re-run's time may not hide. `rooms` are of one group.
std::string piece_rows(const Json& rooms) {
  const auto spread = [&](const char* name) { return rooms.value(name, Json::object()); };
  if (!rooms.contains("rerun_cpu_ms")) return "";
  return spread_row("CPU of all a re-run's pieces", spread("rerun_cpu_ms"), "max", "ms",
                    {2 * figure(rooms, "g_ms") + 1000, 0}) +
         spread_row("Pieces of a re-run, median", spread("rerun_pieces"), "p50", "", {}) +
         spread_row("The same re-run unsplit, median", spread("unsplit_rerun_ms"), "p50", "ms",
                    {}) +
         must_be_none_row("Re-runs beside a room or a holder", figure(rooms, "reruns_beside_data"),
                          fmt::format("{} found no worker, {} pieces started again",
                                      figure(rooms, "reruns_without_workers"),
                                      figure(rooms, "pieces_started_again")));
}

std::string saved_in_full_row(const Json& rooms) {
  const double judged = presses_with_room(rooms);
  if (judged <= 0) return "";
  const double in_full = figure(rooms, "acknowledged") - figure(rooms, "shortened");
  return row("Presses not saved in full", 100 * (1 - in_full / judged), "%", {0.1, 0},
             "while the share had room");
}

// Bytes and CPU have targets only once the burst at the start is over.
struct CostPhase {
  explicit CostPhase(const Json& rooms)
      : settled(figure(rooms, "room_seconds") > 0),
        figures(settled ? rooms : rooms.at("at_start")) {}

  std::string row_of(std::string_view name, double percent, Goal goal) const {
    return row(name, percent, "%", settled ? goal : Goal{},
               settled ? "after the first 60 s" : "in the first 60 s, which have no target");
  }

  bool settled;
  const Json& figures;
};

std::string cpu_row(const Json& rooms, Goal goal) {
  const CostPhase phase(rooms);
  return phase.row_of("Recording CPU of a room", phase.figures["recording_cpu_percent"], goal);
}

std::string heading(std::string_view whose) {
  return fmt::format("\n{:<36}{:>10}{:>10}\n", whose, "measured", "must");
}

std::string control_plane_rows(const Json& report, bool is_fleet) {
  std::string rows =
      spread_row("Finding a mark, p99",
                 report.value("/presses_time/all/phases_ms/find"_json_pointer, Json::object()),
                 "p99", "ms", is_fleet ? Goal{300, 100} : Goal{});
  if (figure(report, "ledger_never_ready") > 0)
    rows += row("The ledger takes changes", kInfinitelySlow, "s", {30, 10}, "");
  const double left = figure(report, "left/healthy");
  rows += row("Rooms that left a healthy recorder",
              100 * left / std::max(1.0, figure(report, "run/rooms")), "%", {is_fleet ? 2. : 0, 0},
              fmt::format("{} times, and {} for a fault", left, figure(report, "left/struck")));
  if (const double backlog_s = figure(report, "backlog/seconds"); backlog_s > 0) {
    rows += row("Marks verified", figure(report, "backlog/verified") / backlog_s, "/s", {},
                fmt::format("in the {:.0f} s with a backlog", backlog_s));
  }
  return rows;
}

// Heavy rooms' presses and steps are left out. What belongs to no room is all the cluster's.
std::string reference_rows(const Json& report) {
  const Json light = report.value("light", Json::object());
  const Json heavy = report.value("heavy", Json::object());
  std::string rows = heading("Against the reference room's targets");
  const bool is_fleet = figure(report, "run/drivers") > 1;
  for (const SpeedTarget& target : kSpeedTargets) {
    const bool has_heavy = figure(heavy, std::string(target.spread) + "/count") > 0;
    const Json spread = (has_heavy ? light : report).value(target.spread, Json::object());
    rows += spread_row(target.name, spread, target.quantile, target.unit,
                       is_fleet ? target.on_a_fleet : target.on_one_computer);
  }
  rows += control_plane_rows(report, is_fleet);
  if (report.contains("burst_answered_ms"))
    rows += row("Burst, first press to last answer", report["burst_answered_ms"], "ms",
                {2000, 1200}, "the target is for 500 in one second");
  if (!light.empty()) {
    rows += row("G, the game's own time", light["g_ms"], "ms", {}, "for a press's window") +
            saved_in_full_row(light) + unhashed_row(light) +
            late_steps_row(light, {is_fleet ? 0.2 : 0, 0}) +
            cpu_row(light, is_fleet ? Goal{2, 1.2} : Goal{1.2, 0.8});
  }

  // These two cannot be told apart by room, so they have a target only where all are light.
  const CostPhase phase(report);
  double written = 0;
  for (const auto& [kind, bytes] : phase.figures["bytes_written"].items()) {
    if (kind != "screenshots") written += bytes.get<double>();
  }
  const Goal memory_mb = is_fleet ? Goal{80, 50} : Goal{60, 40};
  const double naive = std::max(1.0, figure(phase.figures, "naive_bytes"));
  return rows +
         phase.row_of("Bytes written, against naive", 100 * written / naive,
                      heavy.empty() ? Goal{5, is_fleet ? 100.0 / 30 : 2.5} : Goal{}) +
         row("Recording memory of a room", report["recording_memory_mb"], "MB",
             heavy.empty() ? memory_mb : Goal{}, "");
}

std::string heavy_rows(const Json& rooms, const GroupFacts& facts, size_t group) {
  const double g_ms = rooms["g_ms"];
  const double larger_world_ms = 15 * std::max(0.0, facts.compressed_mb - 20);
  const Goal rerun = facts.sweeps
                         ? Goal{1.3 * g_ms + 1000 + larger_world_ms, g_ms + 700 + larger_world_ms}
                         : Goal{g_ms + 1000 + larger_world_ms, 0.6 * g_ms + 1000 + larger_world_ms};
  return heading(fmt::format("Heavy rooms: group {}, {}", group + 1, facts.game)) +
         row("G, the game's own time", g_ms, "ms", {}, "for a press's window") +
         unhashed_row(rooms) + saved_in_full_row(rooms) +
         spread_row("F8-to-rerun, ordinary presses", rooms["f8_to_rerun_ms"], "p99", "ms", rerun) +
         spread_row("A mark re-run a minute later", rooms.value("reopened_mark_ms", Json::object()),
                    "p99", "ms", rerun) +
         spread_row("F8-to-rerun, p99 of all presses", rooms["f8_to_rerun_ms_all"], "p99", "ms",
                    {}) +
         spread_row("Acknowledgement, p99", rooms["ack_ms"], "p99", "ms", {200, 50}) +
         spread_row("Patched re-run, p99", rooms["patched_rerun_ms"], "p99", "ms",
                    {1.5 * g_ms + 500, 1.1 * g_ms + 200}) +
         spread_row("A confirmed pass, p99", rooms.value("confirmed_pass_ms", Json::object()),
                    "p99", "ms", {}) +
         spread_row("Added to a step, p99.9", rooms["added_cpu_us"], "p999", "us",
                    {tick_gate::margin_us(true), 0}) +
         cpu_row(rooms, facts.game == "brawl" ? Goal{8.5, 5.5} : Goal{5, 3});
}

// What is always published, whatever the Tick gate makes of it. `plays` are rooms or controls.
std::string steps_line(const Json& plays, std::string_view name) {
  return fmt::format("{} {}: {} late, {} with over 2 ms added, worst {} ({} by the wall clock)\n",
                     figure(plays, "steps"), name, figure(plays, "late_steps"),
                     figure(plays, "steps_over_2ms"),
                     shown(figure(plays, "added_cpu_us/max"), "us"),
                     shown(figure(plays, "added_wall_us/max"), "us"));
}

std::string presses_line(const Json& report) {
  const auto count = [&](const char* name) { return figure(report, name); };
  const double apart = count("after_room_ended") + count("cut_off_by_crash");
  return fmt::format(
      "{} presses: {} acknowledged ({} shortened), refused {}, {} unanswered, {} met an ended "
      "room\n",
      count("presses"), count("acknowledged"), count("shortened"), report["refused"].dump(),
      count("unanswered"), apart);
}

}  // namespace

std::string summary(const Json& report, const std::vector<Gate>& gates) {
  const Json& run = report.at("run");
  std::string text =
      fmt::format("{}: {} rooms, {} recorders, {} s{}\n", run["workload"].get<std::string>(),
                  figure(run, "rooms"), figure(run, "recorders"), figure(run, "duration_s"),
                  !run["recorded"]    ? ", unrecorded"
                  : !run["encrypted"] ? ", not encrypted"
                                      : "");
  text += presses_line(report) +
          steps_line(report, fmt::format("steps, {} unhashed", figure(report, "unhashed_steps")));
  if (report.contains("control")) text += steps_line(report["control"], "of the control");
  text += "\nGates\n";
  for (const Gate& gate : gates) {
    const char* verdict = gate.held ? "held" : gate.enforced ? "FAILED" : "failed, not enforced:";
    text += fmt::format("  {:<16} {:<6} {}\n", gate.name, verdict, gate.evidence);
  }
  text += reference_rows(report);
  for (size_t group = 0; group < report.at("groups").size(); ++group) {
    const GroupFacts facts = run.at("groups").at(group);
    const std::string pieces = piece_rows(report["groups"][group]);
    if (facts.heavy) {
      text += heavy_rows(report["groups"][group], facts, group) + pieces;
    } else if (!pieces.empty()) {
      text += heading(fmt::format("Light rooms: group {}, {}", group + 1, facts.game)) + pieces;
    }
  }
  const Json& notes = report.at("notes");
  for (size_t i = 0; i < std::min(notes.size(), kNotesShown); ++i) {
    text += fmt::format("{}{:.160}\n", i == 0 ? "\n" : "", notes[i].get<std::string>());
  }
  return text;
}

}  // namespace tickrec::load
