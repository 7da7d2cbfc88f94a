#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "format/records.hpp"
#include "gateway/index/fleet.hpp"
#include "protocol/gateway.pb.h"

namespace tickrec::gateway {

using MarkState = protocol::MarkSummary::State;

// One recorder's copy of a hold, a tombstone or a fact.
struct Copy {
  enum class Condition : uint8_t { kWhole, kLeaving, kDamaged };

  Recorder* recorder;
  uint32_t listing;  // The recorder's listing that last named it.
  Condition condition = Condition::kWhole;

  bool whole() const { return condition == Condition::kWhole; }
  // Perhaps: a failing disk is worth a try.
  bool readable() const {
    return (recorder->up() || recorder->failing) && condition != Condition::kDamaged;
  }
  bool counts() const { return recorder->up() && whole(); }
  bool stays() const { return whole() && !recorder->draining; }
  bool stands() const { return recorder->up() && stays(); }
};

// Anything that is stored on several recorders and repaired.
struct Replicated {
  os::Time first_seen;
  os::Time last_copied;
  std::optional<os::Time>
      made;                   // Of a hold: when its maker last got a copy held, if that is known.
  bool lost_a_copy = false;   // For certain: its recorder came back without it, or was replaced.
  bool from_listing = false;  // It was there before this gateway heard its recorder.
  std::vector<Copy> copies;   // In order of recorder id.

  const Copy* copy_on(const Recorder& recorder) const;
  void put(Recorder& recorder, os::Time now, Copy::Condition condition = Copy::Condition::kWhole);
  // Of the copies that count now.
  Spread spread() const;
  // Of those that will go on counting.
  Spread standing() const;
};

struct KnownHold : Replicated {
  HoldId id;
  format::Hold::Purpose purpose = format::Hold::WINDOW;
  StepRange guaranteed;
  StepRange steps;  // All that it opens.
  StepRange asked;
  std::string shortened;
  uint64_t bytes = 0;
  bool ended = false;  // It stays in the index until its recorders have dropped it.
  // A follow-up whose maker may still be looking for recorders. Nobody has been promised it.
  bool being_made = false;

  // Whether it can be re-run by itself.
  bool is_window() const { return format::is_window(purpose); }
};

struct KnownTombstone : Replicated {
  format::Tombstone record;
  bool archived = false;  // It was read from a disk, so `copies` does not say where it is.
};

struct KnownFact : Replicated {
  format::Fact record;
  bool is_repeat = false;  // Of another: see protocol::repeats().
};

// All that has been heard about one mark id.
struct Mark {
  MarkId id;
  format::MarkInfo info;  // Empty until a hold has been seen.
  format::SessionInfo session;
  std::vector<KnownHold> holds;
  std::vector<KnownTombstone> tombstones;
  std::vector<KnownFact> facts;  // In the order in which they win, the last one over all.

  // The index keeps these two up to date. An id has no state if nothing that was ever acknowledged
  // is known of it: only withdrawn attempts, or facts.
  std::optional<MarkState> state;
  std::string words;     // What a search looks through, in lower case.
  bool changed = false;  // Since the last settle().
  bool vouched = false;  // No release of it can date from before this gateway started.
  // An old tombstone is on disks alone. So a mark that no recorder in touch has may have been ended
  // long ago, and is in doubt until the disks have been asked.
  bool is_known_only_by_note = false;  // Of its loss, which leaves some of `info` out.
  bool suspect = false;                // That may have become so since the last settle().
  bool doubted = false;
  bool withheld = false;  // It is doubted, and was never known to be in force.
  mutable std::weak_ptr<void> readers;
  size_t place = 0;  // In Marks::unordered().

  const format::Tombstone* release() const;
  // The tombstone that ends this hold, or null.
  const format::Tombstone* ending(const HoldId& hold) const;
  // The widest of the windows that are in the best condition, or null.
  const KnownHold* window() const;
  // Null if the key was never set.
  const format::Fact* winning_fact(std::string_view key) const;
  // Empty if the key was never set, or is of a void proof.
  std::string_view fact(std::string_view key) const;
  // Its proof says nothing of the mark: see protocol::is_void_proof().
  bool has_void_proof() const;
  // The recorders that are up and have any of its holds, those with a whole window first.
  std::vector<const Recorder*> holders() const;

  // Equal for marks of one session, which share most of their bytes.
  size_t batch() const;

  std::optional<MarkState> assess(unsigned copies) const;

  template <typename Visit>
  void for_each_replicated(Visit visit) {
    for (Replicated& hold : holds) visit(hold);
    for (Replicated& tombstone : tombstones) visit(tombstone);
    for (Replicated& fact : facts) visit(fact);
  }
};

// Keeps a mark in the index, for a task that waits.
using MarkRef = std::shared_ptr<const Mark>;
MarkRef keep(const Mark& mark);

}  // namespace tickrec::gateway
