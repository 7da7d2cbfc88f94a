#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "load/run.hpp"

// What tickrec-load does, once its arguments are parsed. Each returns the exit code.
namespace tickrec::load {

enum Exit : uint8_t { kGatesHeld = 0, kGateFailed = 1, kCouldNotRun = 2 };

struct WorkloadChoice {
  std::filesystem::path file;
  double scale = 1;
  uint64_t gateways = 3;
};

struct ReportChoice {
  std::filesystem::path file;                 // Empty: only the summary.
  std::vector<std::filesystem::path> pooled;  // Earlier runs' reports, for the Tick gate.
  bool enforce_tick = true;
  bool enforce_answered = true;
};

struct RunChoice {
  RunOptions options;
  // On separate machines:
  std::filesystem::path hosts;
  std::optional<Machine> index;
};

int run_command(const WorkloadChoice& workload, RunChoice run, const ReportChoice& report);
// Prints which machines run what, and the faults that their owner must cause.
int plan_command(const WorkloadChoice& workload);
int merge_command(const std::vector<std::filesystem::path>& reports, const ReportChoice& report);

// Prints what `command` throws, and makes it kCouldNotRun.
int reporting_errors(const std::function<int()>& command);

}  // namespace tickrec::load
