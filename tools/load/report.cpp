#include "load/report.hpp"

#include <algorithm>
#include <cmath>

#include "base/error.hpp"
#include "load/machine_use.hpp"

namespace tickrec::load {
namespace {

// These are in every report, even at zero. Any other count or spread appears once it has a value.
constexpr std::array kCounts{"presses",
                             "acknowledged",
                             "shortened",
                             "unanswered",
                             "after_room_ended",
                             "reruns",
                             "patched_reruns",
                             "lost_marks",
                             "unchecked_marks",
                             "unlisted_marks",
                             "marks_listed_late",
                             "hash_mismatches",
                             "wrong_patch_reports",
                             "steps",
                             "steps_over_2ms",
                             "slow_steps",
                             "late_steps",
                             "unhashed_steps",
                             "log_gaps",
                             "reruns_across_gap",
                             "screenshots.offered",
                             "screenshots.stored",
                             "screenshots.dropped",
                             "screenshots.mismatched"};
constexpr std::array kSpreads{"patched_rerun_ms", "old_mark_rerun_ms", "unmarked_restore_ms",
                              "added_cpu_us",     "added_wall_us",     "priced_us",
                              "slept_us",         "new_room_ack_ms",   "older_room_ack_ms"};
constexpr std::array kPressSpreads{"ack_ms", "f8_to_rerun_ms"};
constexpr std::array kPressClasses{"", "_all", "_at_fault", "_in_burst", "_at_start"};
constexpr std::array kByteKinds{"log", "checkpoints", "builds", "clients", "screenshots"};

// "a.b" is the member b of the object a.
Json& member(Json& object, const std::string& name) {
  const size_t dot = name.find('.');
  return dot == std::string::npos ? object[name]
                                  : object[name.substr(0, dot)][name.substr(dot + 1)];
}

Json number(double value) {
  return value == std::floor(value) ? Json(static_cast<int64_t>(value))
                                    : Json(std::round(value * 1000) / 1000);
}

Json counts_and_spreads(Tally tally) {
  for (const char* name : kCounts) tally.add(name, 0);
  for (const char* name : kSpreads) tally.spreads[name];
  for (const std::string name : kPressSpreads) {
    for (const char* ending : kPressClasses) tally.spreads[name + ending];
  }
  Json object{{"refused", Json::object()}};
  for (const auto& [name, sum] : tally.sums) {
    if (name.find("written_") == std::string::npos) member(object, name) = number(sum);
  }
  for (const auto& [name, peak] : tally.peaks) member(object, name) = number(peak);
  for (const auto& [name, spread] : tally.spreads) member(object, name) = spread.summary();
  return object;
}

// Of a core, for one of the rooms in `rooms`. Every room has an equal part of the recorders'.
double recording_cpu_percent(const Tally& rooms, const Tally& total, const std::string& phase) {
  const auto percent = [&](const Tally& tally, const char* name) {
    const double room_s = tally.sum(phase + "room_seconds");
    return room_s > 0 ? 100 * tally.sum(phase + name) / room_s : 0;
  };
  return percent(rooms, "recording_cpu_s") + percent(total, "recorders_cpu_s");
}

// The figures of some of the run's rooms.
Json figures_of(const Tally& rooms, const Tally& total, double lead_s) {
  Json figures = counts_and_spreads(rooms);
  for (const std::string phase : {"", "at_start."}) {
    member(figures, phase + "recording_cpu_percent") =
        number(recording_cpu_percent(rooms, total, phase));
  }
  const double timed_s = rooms.sum("timed_room_seconds");
  figures["g_ms"] = number(timed_s > 0 ? 1000 * rooms.sum("game_cpu_s") / timed_s * lead_s : 0);
  return figures;
}

// `phase` is "" or "at_start.".
void add_costs(Json& report, const Tally& total, const std::string& phase) {
  Json& written = member(report, phase + "bytes_written");
  double of_known_kinds = 0;
  for (const char* kind : kByteKinds) {
    const double bytes = total.sum(fmt::format("{}written_{}_bytes", phase, kind));
    written[kind] = number(bytes);
    of_known_kinds += bytes;
  }
  // Whatever the kernel saw written beyond what the recorders own up to is counted too.
  written["other"] = number(std::max(
      total.sum(phase + "written_other_bytes") + total.sum(phase + "written_compaction_bytes"),
      total.sum(phase + "kernel_bytes_written") - of_known_kinds));

  member(report, phase + "naive_bytes") = number(std::round(total.sum(phase + "naive_bytes")));
  member(report, phase + "bytes_sent") = number(total.sum(phase + "bytes_sent"));
  if (const double crossed = total.sum(phase + "bytes_between_zones"); crossed > 0)
    member(report, phase + "bytes_between_zones") = number(crossed);
}

}  // namespace

void keep_newest(std::vector<Part>& parts, const Part& part) {
  const auto same = std::ranges::find_if(parts, [&](const Part& other) {
    return other.machine == part.machine && other.joined_s == part.joined_s;
  });
  if (same == parts.end()) {
    parts.push_back(part);
  } else if (part.taken_s > same->taken_s) {
    *same = part;
  }
}

Json make_report(const RunFacts& facts, const std::vector<Part>& parts) {
  Findings all;
  for (const Part& part : parts) all.merge(part.findings);
  for (const auto& [gateway, listings] : all.listings) {
    for (const PressTrace& press : all.presses) {
      if (!was_listed_late(press, listings)) continue;
      all.fault(all.cluster, "marks_listed_late",
                fmt::format("{} lacked {}, saved at {:.1f} s", gateway, press.mark, press.saved_s));
    }
  }
  Tally total = all.total();
  total.spreads["repair_ms"];
  total.add("evicted_bytes", 0);
  total.add("paged_out_sessions", 0);
  total.peak("peak_disk_mb", 0);
  total.peak("peak_recorder_memory_mb", 0);

  Json report = figures_of(total, total, facts.lead_s);
  add_costs(report, total, "");
  add_costs(report, total, "at_start.");
  const double recorders_mb =
      total.peaks["peak_recorder_memory_mb"] * static_cast<double>(facts.recorders);
  report["recording_memory_mb"] =
      number(total.spreads["room_memory_mb"].quantile(0.5) +
             recorders_mb / std::max(1.0, static_cast<double>(facts.rooms)));
  report["groups"] = Json::array();
  std::map<std::string, Tally> by_weight;
  for (size_t i = 0; i < all.groups.size(); ++i) {
    report["groups"].push_back(figures_of(all.groups[i], total, facts.lead_s));
    by_weight[facts.groups.at(i).heavy ? "heavy" : "light"].merge(all.groups[i]);
  }
  for (const auto& [weight, rooms] : by_weight)
    report[weight] = figures_of(rooms, total, facts.lead_s);
  report["presses_time"] = account_of_presses(all.presses);
  report["machines_time"] = account_of_machines(all.machines);
  report["notes"] = all.notes;
  report["run"] = facts;
  return report;
}

Json merge_reports(const std::vector<Json>& reports) {
  std::vector<Part> parts;
  for (const Json& report : reports) {
    if (report.at("run") != reports.front().at("run"))
      fail(Cause::kInvalid, "these reports are of different runs");
    for (const Json& part : report.at("parts")) keep_newest(parts, part);
  }
  const RunFacts facts = reports.at(0).at("run");
  std::set<Machine> heard;
  for (const Part& part : parts) {
    if (part.complete || std::ranges::count(facts.doomed, part.machine) > 0)
      heard.insert(part.machine);
  }
  std::vector<Machine> missing;
  for (Machine machine = 0; machine < facts.drivers; ++machine) {
    if (!heard.contains(machine)) missing.push_back(machine);
  }
  Json report = make_report(facts, parts);
  if (!missing.empty()) {
    report["machines_missing"] = missing.size();
    missing.resize(std::min<size_t>(missing.size(), 20));
    report["notes"].push_back(
        fmt::format("machines_missing: no report from {}", fmt::join(missing, ", ")));
  }
  return report;
}

}  // namespace tickrec::load
