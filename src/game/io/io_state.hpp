#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/readings.hpp"
#include "game/io/file_changes.hpp"
#include "game/io/held_facts.hpp"
#include "game/io/held_files.hpp"
#include "game/io/input_use.hpp"
#include "game/io/machine_files.hpp"
#include "game/io/outside_calls.hpp"
#include "game/io/reading_log.hpp"

namespace tickrec::game {

// What an answer is filed under, as in a Reading.
struct IoQuestion {
  ReadingKind kind;
  std::string path;
  uint64_t version;
  uint64_t number;

  std::strong_ordering operator<=>(const IoQuestion&) const = default;
};

inline IoQuestion question_of(const Reading& reading) {
  return {reading.kind, std::string(reading.path), reading.version, reading.number};
}

// The number of a kFact reading that was not asked for, but tells a re-run something.
constexpr auto kStateFact = static_cast<uint64_t>(ingame::Fact::kState);

struct IoAnswer {
  int64_t error = 0;  // Negative, as the game gets it.
  BytesView bytes;
  Bytes kept;  // In a live room, `bytes` is this.
  // A long run is not kept beside the log's copy, since new memory costs more than the read.
  uint64_t released_bytes = 0;
  uint64_t end_in_log = 0;
  std::vector<uint64_t> histories;  // At which the machine gave it: see changed_answers.hpp.
  bool has_changed = false;

  uint64_t size() const { return bytes.size() + released_bytes; }
  IoAnswer& keep(MachineFiles::Result result) {
    *this = {-result.error, {}, std::move(result.bytes)};
    bytes = kept;
    return *this;
  }
};

// What a game's calls go by, whichever IoSource answers them. One process may change sources
// between steps.
struct IoState {
  // Where the last request read, if it did. A parser comes back for each character.
  struct Cursor {
    int32_t slot = -1;
    uint64_t run_offset = 0;
    uint64_t next_offset = 0;
    BytesView run;
  };
  struct Listing {
    uint64_t version = 0;
    std::string path;
    const IoAnswer* entries = nullptr;
    IoAnswer simulated;     // If the log has none.
    bool is_fresh = false;  // The disk of other plays has yet to learn it.
  };
  // What the step has done so far, and by which its questions go.
  struct Progress {
    std::set<std::string, std::less<>> seen_paths;
    std::map<std::string, uint64_t> device_reads;
    std::map<std::string, uint64_t> syncs;
    std::map<std::pair<std::string, uint64_t>, uint64_t> shared_looks;
    std::map<std::string, uint64_t> server_calls;  // By subject.
    uint64_t next_input = 0;  // The version after that of the last decoded input.
    uint64_t masks_set = 0;
    uint64_t folders_named = 0;
    std::map<int, Listing> listings;          // By slot.
    std::map<int, uint64_t> opened_versions;  // The same, of those that this step opened.
    std::set<std::string> found_folders;
    std::map<int, uint64_t> duplicates;  // By slot: how many it has been given.
    std::map<int, uint64_t> successors;  // How many of those followed a file that had answers.
  };

  MachineFiles machine;
  OutsideCalls outside_calls;
  std::deque<Bytes> decoded_inputs;         // Those that a live server has yet to take.
  uint64_t own_inputs = 0;                  // A digest of those that a re-run has decoded itself.
  std::deque<uint64_t> own_untaken_inputs;  // A digest of each.
  InputUse input_use;
  ReadingLog log;
  FileChanges changes;
  std::optional<HeldFiles> held_files;  // These two are for an engine that owns its memory.
  HeldFacts held_facts;
  bool is_served = false;  // A re-run with no sandbox to keep its constructors off the disk.
  // Each live step's log repeats these three.
  bool uses_new_feature = false;
  bool uses_newer_feature = false;
  const char* obstacle = nullptr;
  // These two vary what rdtsc and its kin give a re-run.
  bool invents_other_results = false;
  std::optional<uint64_t> still_step;

  // The rest is of one step.
  std::optional<ClockTimes> clock;
  std::map<IoQuestion, IoAnswer> answers;
  std::map<std::pair<IoQuestion, uint64_t>, IoAnswer> changed_answers;  // With the history.
  Cursor cursor;
  Progress progress;
  // While the constructors run a second time, and are given the answers of the first.
  std::optional<std::pair<Progress, FileChanges>> before_repeat;
  // What the game got ingame::kUnrecorded for. It completes "the game ...".
  std::optional<std::string> unrecorded;
};

}  // namespace tickrec::game
