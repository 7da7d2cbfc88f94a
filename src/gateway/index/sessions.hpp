#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "base/step_set.hpp"
#include "format/records.hpp"
#include "format/report.pb.h"
#include "gateway/index/fleet.hpp"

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

// Which recorders have which steps of which sessions. A session goes with its last part.
class Sessions {
 public:
  // Returns the steps that the entry shows to have been lost since the last one.
  StepSet put(Recorder& recorder, const protocol::SessionEntry& entry, os::Time now);
  void drop(Recorder& recorder, const SessionId& id);
  // Those that the recorder's newest listing has not named.
  std::vector<SessionId> unlisted(const Recorder& recorder) const;

  const KnownSession* find(const SessionId& id) const;
  const std::map<SessionId, KnownSession>& all() const { return sessions_; }
  // By start and id, oldest first. History may hold millions, of which a list shows the last few.
  using ByStart = std::map<std::pair<int64_t, SessionId>, const KnownSession*>;
  const ByStart& by_start() const { return by_start_; }
  // Each once, in order of id.
  std::vector<const KnownSession*> live(const Fleet& fleet) const;
  // Those that rooms have reported while this gateway was listening.
  const format::PressCounts& presses() const { return presses_; }

 private:
  std::map<SessionId, KnownSession> sessions_;
  std::unordered_map<SessionId, KnownSession*> by_id_;  // Much faster, where order does not matter.
  ByStart by_start_;
  format::PressCounts presses_;
};

}  // namespace tickrec::gateway
