#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "format/records.hpp"
#include "gateway/index/fleet.hpp"
#include "ledger/state.pb.h"
#include "protocol/gateway.pb.h"

namespace tickrec::gateway {

using MarkState = protocol::MarkSummary::State;

// Names the marks that have one likeness: see groups.hpp. The numbers of empty groups are reused.
using GroupId = uint32_t;
constexpr GroupId kNoGroup = UINT32_MAX;

using Copy = protocol::Copy<Recorder>;
using Replicated = protocol::Replicated<Recorder>;

struct KnownHold : Replicated {
  HoldId id;
  format::Hold::Purpose purpose = format::Hold::WINDOW;
  StepRange guaranteed;
  StepRange steps;  // All that it opens.
  StepRange asked;
  std::string shortened;
  uint64_t bytes = 0;
  std::optional<os::Time> made_after;  // With `made`, the bounds of when that was.
  bool ended = false;                  // It stays in the index until its recorders have dropped it.
  // Its maker may still be looking for recorders, and nobody has been promised it. Or it is new in
  // the ledger, and its holders' reports are on their way.
  bool being_made = false;
  // These four are of a window. It is saved once it has had all its copies, or its maker says so.
  bool saved = false;
  bool enrolled = false;
  bool seen_being_made = false;
  bool has_stand_in = false;  // Its mark has an enrolled window that is in reach.

  // These two are of a note of packs. It is not relied on while what it covers has all its copies.
  std::shared_ptr<const format::Packing> packing;
  bool is_relied_on = true;

  // Whether it can be re-run by itself.
  bool is_window() const { return format::is_window(purpose); }
  // A widening may yet fail, and must not be shown before it is saved. One that was made out
  // of this gateway's sight may have been saved and lost copies, so it counts if nothing else does.
  bool is_shown_window() const {
    return !ended && is_window() &&
           (saved || purpose == format::Hold::WINDOW || (!seen_being_made && !has_stand_in));
  }
};

struct KnownTombstone {
  format::Tombstone record;
  os::Time first_seen;
  bool in_ledger = false;

  bool is_purge() const { return record.hold().empty(); }
};

struct KnownEdit {
  Bytes key;  // In the ledger.
  ledger::EditRow row;
  uint32_t snapshot = 0;  // The last of the ledger's that has named it.
  bool is_unimported = false;
};

// What the ledger says of a mark, beside its windows and edits.
struct Standing {
  uint64_t version = 0;  // These three are as in ledger::MarkRow.
  uint64_t version_time_ms = 0;
  uint64_t restored_version = 0;
  uint64_t enrolled_time_ms = 0;
  int64_t enrolled_unix_ms = 0;  // 0 unless it is enrolled.
  std::optional<uint64_t> age_when_enrolled_ms;
  std::optional<int64_t> saved_after_unix_ms;
  uint32_t snapshot = 0;
};

struct Binning {
  ledger::BinRow row;
  uint32_t snapshot = 0;
};

// All that has been heard about one mark id, from recorders and from the ledger.
struct Mark {
  MarkId id;
  format::MarkInfo info;  // Empty until a hold or a row has described it.
  format::SessionInfo session;
  std::vector<KnownHold> holds;
  std::vector<KnownTombstone> tombstones;
  std::vector<KnownEdit> edits;  // In the order in which they win, the last one over all.
  int64_t noted_unix_ms = 0;  // The latest of its calendar notes: see ledger::is_calendar_note().
  int64_t held_unix_ms = 0;   // The latest of its copies' dates: see format::Hold.
  std::optional<Standing> standing;
  std::shared_ptr<const Binning> binning;

  bool is_abridged = false;  // Only the ledger has described it, which leaves some of `info` out.

  // The index keeps these three up to date. An id has no state if nothing that can have been
  // acknowledged is known of it.
  std::optional<MarkState> state;
  bool is_out_of_reach = false;  // In whole or in part. Unlike `state`, the bin does not hide it.
  GroupId group = kNoGroup;
  mutable std::weak_ptr<void> readers;

  bool has_copy_on(const Recorder& recorder) const;
  bool is_binned() const { return binning != nullptr && purge() == nullptr; }
  const format::Tombstone* purge() const;
  // Who released it and when, if it is in the bin or purged.
  std::optional<format::Tombstone> release() const;
  // The tombstone that ends this hold, or null.
  const format::Tombstone* ending(const HoldId& hold) const;
  // The widest of the windows that are in the best condition, or null.
  const KnownHold* window() const;
  // Null if the key was never set.
  const ledger::EditRow* winning_edit(std::string_view key) const;
  // Empty if the key was never set, or is of a void proof.
  std::string_view fact(std::string_view key) const;
  // Whether `recover` has given that hold up as lost, and no copy of it has turned up since.
  bool does_without(const KnownHold& hold) const;
  // Its proof says nothing of the mark: see protocol::is_void_proof().
  bool has_void_proof() const;
  // The recorders that are up and have any of its holds, those with a whole window first.
  std::vector<const Recorder*> holders() const;

  // Equal for marks of one session, which share most of their bytes.
  size_t batch() const;

  std::optional<MarkState> assess(const Goal& goal) const;
};

// Keeps a mark in memory, for a task that waits.
using MarkRef = std::shared_ptr<const Mark>;
MarkRef keep(const Mark& mark);

// Of one copy of the mark's largest hold.
uint64_t bytes_of(const Mark& mark);

}  // namespace tickrec::gateway
