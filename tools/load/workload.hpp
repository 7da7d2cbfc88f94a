#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

// A workload file, key for key. docs/internals/workloads.md gives the meaning of each.
namespace tickrec::load {

constexpr uint64_t kStepsPerSecond = 30;  // By default. Bots count a press's lead in these.
constexpr double kMb = 1e6;

struct RoomGroup {
  uint64_t count = 1;
  std::string game = "synthetic";
  uint64_t players = 64;
  double world_mb = 40;
  uint64_t maps = 1;
  double unique_percent = 10;
  double step_cpu_ms = 1;
  double dirty_kb_per_step = 8;
  std::string dirty_pattern = "clustered";
  double round_s = 0;
  double lifetime_s = 0;
  double messages_per_s = 0;
  uint64_t steps_per_s = kStepsPerSecond;
  double load_s = 0;
  double least_age_s = 0;
  double most_age_s = 0;

  uint64_t steps_in(double time_s) const;
  // Of its game's library, without ".so".
  std::string library_name() const { return load_s > 0 ? game + "_loading" : game; }
  bool synthetic() const { return game == "synthetic"; }
  // Heavy rooms have targets of their own.
  bool heavy() const;
  double compressed_mb() const;
};

enum class Kind : uint8_t {
  kCorrupt,
  kCorruptStore,
  kCrash,
  kDestroy,
  kHideStore,
  kLoseLog,
  kMarkBurst,
  kNewBuild,
  kOldDisk,
  kPartition,
  kPause,
  kPowerLoss,
  kReleaseBurst,
  kRerunBurst,
  kRestart,
  kSlow,
};

enum class Target : uint8_t {
  kAnyGateway,
  kAnyUplink,
  kAllRecorders,
  kAnyRecorder,
  kAnyRoom,
  kBusiestRecorder,
  kLastZone,
  kNewMarkHolder,
  kNewMarkRoom,
  kOldMarkHolder,
  kTopRoom,
};

// The sort of process that a target names.
enum class Role : uint8_t { kRecorder, kGateway, kRoom, kUplink, kWorker };

std::string_view name_of(Kind kind);
std::string_view name_of(Role role);
Role role_of(Target target);

struct Event {
  double at_s = 0;
  Kind kind = Kind::kCrash;
  Target target = Target::kAnyRecorder;
  uint64_t count = 1;
  double for_s = 0;

  bool hits_store() const { return kind == Kind::kCorruptStore || kind == Kind::kHideStore; }
  bool has_target() const {
    return kind != Kind::kReleaseBurst && kind != Kind::kRerunBurst && !hits_store();
  }
  bool follows_new_mark() const {
    return target == Target::kNewMarkHolder || target == Target::kNewMarkRoom;
  }
  // Its victims cannot be drawn beforehand.
  bool follows_the_run() const {
    return follows_new_mark() || target == Target::kOldMarkHolder ||
           target == Target::kBusiestRecorder;
  }
};

struct Workload {
  int64_t seed = 1;
  double duration_s = 60;

  struct Cluster {
    uint64_t machines = 6;
    uint64_t recorders = 3;
    uint64_t zones = 0;
    double zone_round_trip_ms = 0;
    double budget_mb = 2000;
    double mark_share = 0.5;
    double idle_memory_mb = -1;  // The recorders' own default.
    double prefill_percent = 0;
    uint64_t cold_after_s = 0;
  } cluster;

  std::vector<RoomGroup> rooms;

  struct Clients {
    double latency_ms = 0;
    double loss_percent = 0;
    double clock_skew_s = 0;
    uint64_t screenshot_clients = 0;
    double screenshot_kb = 100;
  } clients;

  struct Marks {
    double per_s = 1;
    double zipf = 0;
    uint64_t prefill = 0;
    double unmarked_per_s = 0;
    double lead_s = 10;
    double release_after_s = 0;
    double rerun_percent = 100;
    double patched_percent = 0;
  } marks;

  std::vector<Event> events;  // In order of time, then of the file.

  uint64_t room_count() const;
  // Ranks count from 0 here, and from 1 in files and messages.
  size_t group_of(uint64_t rank) const;
  bool has(Kind kind) const;
};

// Throws kInvalid with the line and the key of the first mistake. `name` starts that message.
Workload parse_workload(std::string_view toml, const std::string& name);
Workload scaled(Workload workload, double factor);

inline std::string room_name(uint64_t rank) { return "rank-" + std::to_string(rank + 1); }

}  // namespace tickrec::load
