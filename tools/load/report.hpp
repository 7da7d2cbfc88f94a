#pragma once

#include <string>
#include <vector>

#include "load/layout.hpp"
#include "load/tally.hpp"

namespace tickrec::load {

// One driver's findings, as they stood at one time.
struct Part {
  Machine machine = 0;
  double joined_s = 0;  // Tells apart the lives of a driver whose machine failed.
  double taken_s = 0;
  bool complete = false;
  Findings findings;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Part, machine, joined_s, taken_s, complete, findings)
};

// Adds `part`, unless a newer one of the same driver is there. An older one is replaced.
void keep_newest(std::vector<Part>& parts, const Part& part);

// What decides a group's targets.
struct GroupFacts {
  std::string game;
  bool heavy = false;
  double compressed_mb = 0;
  bool sweeps = false;  // It rewrites its whole world again and again.

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(GroupFacts, game, heavy, compressed_mb, sweeps)
};

// What a report says of its run. The reports of one run's machines agree on it.
struct RunFacts {
  std::string workload;  // The file's name.
  std::string digest;    // Of its content.
  double scale = 1;
  bool recorded = true;
  bool encrypted = true;
  double start_unix_s = 0;
  double duration_s = 0;
  double budget_mb = 0;
  uint64_t rooms = 0;
  uint64_t recorders = 0;
  uint64_t drivers = 1;
  std::vector<Machine> doomed;  // Those whose drivers may not live to the end.
  bool loses_files = false;     // Events may take away what has only one copy.
  double lead_s = 0;
  std::vector<GroupFacts> groups;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(RunFacts, workload, digest, scale, recorded, encrypted,
                                 start_unix_s, duration_s, budget_mb, rooms, recorders, drivers,
                                 doomed, loses_files, lead_s, groups)
};

// The report of docs/internals/load-driver.md, less its gates.
Json make_report(const RunFacts& facts, const std::vector<Part>& parts);
// Joins the reports of all of a run's machines. Throws kInvalid if they are not that.
Json merge_reports(const std::vector<Json>& reports);

}  // namespace tickrec::load
