#pragma once

#include <deque>
#include <vector>

#include "base/prefix.hpp"
#include "base/step_set.hpp"
#include "cache/database.hpp"
#include "format/records.hpp"
#include "format/report.pb.h"
#include "gateway/index/fleet.hpp"
#include "gateway/index/recent.hpp"

namespace tickrec::gateway {

// Steps that a recorder had, and has lost other than by eviction.
struct Loss {
  // Disks are meant to be full, and there a copy evicts as much history as it saves.
  enum class Worth : uint8_t {
    kSpareRoom,   // The recorder may well come back.
    kSecondCopy,  // Steps that have only one left are worth evicting for.
    kEveryCopy,   // A drain must leave them all, and damage is mended with a few bytes.
    kPassedOver,  // A tight recorder may never have had them. They wait for one that is not tight.
  };

  static Loss of_all_steps(Worth worth) {
    Loss loss{.worth = worth};
    loss.steps.add({Step(), Step(UINT64_MAX - 1)});
    return loss;
  }

  StepSet steps;
  Worth worth = Worth::kSpareRoom;
};

// Stands for the recorder that lost steps which were only passed over, so no drain waits for them.
inline const RecorderId kNobody;

struct KnownSession {
  // What one recorder has of it.
  struct Part {
    Recorder* recorder;
    uint32_t listing = 0;  // The recorder's listing that last named it.
    StepSet kept;
    uint64_t bytes = 0;
    StepSet damaged;  // As last reported.
    bool has_extras = false;
  };

  SessionId id;
  format::SessionInfo info;
  std::vector<Part> parts;  // In order of recorder id.
  format::Report report;

  const Part* part_on(const Recorder& recorder) const;
  bool streams_to(const Recorder& recorder) const {
    return recorder.up() && recorder.streams.contains(id);
  }
  bool live() const;
  // What recorders that are up can restore.
  StepSet kept() const;
};

// Which recorders have which steps of which sessions. A session goes with its last part. They are
// on disk, and those that were used lately in memory too (rule 50), so a pointer to one is valid
// only until the next wait.
class Sessions {
 public:
  using Key = std::pair<int64_t, SessionId>;  // Its start, and its id.

  // Both must outlive it.
  Sessions(cache::Database& database, Fleet& fleet, size_t most_in_memory)
      : database_(database), fleet_(fleet), most_resident_(most_in_memory) {}

  // Returns the steps that the entry shows to have been lost since the last one.
  StepSet put(Recorder& recorder, const protocol::SessionEntry& entry, os::Time now);
  void drop(Recorder& recorder, const SessionId& id);
  // Those that a listing of the recorder before this one was the last to name.
  std::vector<SessionId> listed_before(const Recorder& recorder, uint32_t listing) const;

  const KnownSession* find(const SessionId& id) const;
  // Throws kInvalid if there are several.
  const KnownSession* find(const Prefix<SessionId>& prefix) const;
  // The same as find(), but one that is not in memory is read into `spare`, which must be empty.
  const KnownSession* peek(const SessionId& id, KnownSession& spare) const;
  uint64_t size() const { return size_; }
  // From just before `before` backwards, while `visit` returns true.
  void walk_back(const Key& before, const std::function<bool(const Key&)>& visit) const;
  // Those with that prefix, and with `folded_text` in one of their names.
  void scan(const Prefix<SessionId>& prefix, std::string_view folded_text,
            const std::function<void(const Key&)>& visit) const;
  // Each once, in order of id.
  std::vector<const KnownSession*> live() const;
  // Those that rooms have reported while this gateway was listening.
  const format::PressCounts& presses() const { return presses_; }

  // These four are as in MarkStore.
  void load(uint64_t size) { size_ = size; }
  void trim();
  bool write_some(size_t count) const;
  void clear();

 private:
  struct Resident {
    KnownSession session;
    int64_t row = 0;
    std::vector<std::pair<RecorderId, uint32_t>> filed_parts;  // With their listings.
    bool is_unwritten = false;
  };

  int64_t read(const SessionId& id, KnownSession& session) const;
  Resident* bring_in(const SessionId& id) const;
  Resident& add(const SessionId& id, const format::SessionInfo& info);
  void note_unwritten(Resident& resident);
  void write(Resident& resident) const;
  void write_parts(Resident& resident) const;

  cache::Database& database_;
  Fleet& fleet_;
  const size_t most_resident_;
  mutable Recent<SessionId, Resident> resident_;
  mutable std::deque<SessionId> unwritten_;  // Some may have been written since.
  uint64_t size_ = 0;
  format::PressCounts presses_;
};

// Whether that is part of its room, game, map or machine.
bool is_named(const format::SessionInfo& session, std::string_view folded_text);

}  // namespace tickrec::gateway
