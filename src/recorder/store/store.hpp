#pragma once

#include <set>
#include <variant>
#include <vector>

#include "protocol/recorder.pb.h"
#include "recorder/store/hashers.hpp"
#include "recorder/store/history.hpp"
#include "recorder/store/holds.hpp"
#include "recorder/store/neighbours.hpp"
#include "recorder/store/recent_peak.hpp"
#include "recorder/store/reclaimer.hpp"
#include "recorder/store/tombstones.hpp"

namespace tickrec::recorder {

// All of a recorder's durable state, and the writes that change it. It knows nothing of the
// network. Requests must have passed check(). Each part depends only on those declared before it.
class Store {
 public:
  Store(os::Host& host, const os::Path& folder, uint64_t budget_bytes, double mark_share,
        os::Duration tombstone_recency, unsigned cores = 1);
  // Reads the folder. Call it once, first. If it throws, start again with a new Store.
  os::Task<> open(PagingOptions paging = {});

  // As in Store.Reply. A repair that is not worth taking lacks nothing.
  struct Stored {
    std::set<ObjectId> missing;
    std::vector<Step> passed_over;
  };
  os::Task<Stored> store(protocol::Store request);
  // As protocol::Store::Reply::synced.
  os::Task<uint32_t> count_synced(SessionId id, std::vector<format::Piece> pieces, bool waits);
  os::Task<protocol::Keep::Reply> keep(protocol::Keep request);
  // `name` is that of a room's token. It `is_recording` here, unless a repair has named it.
  void meet_team(const std::string& name, bool is_recording);
  void set_quotas(const protocol::Quotas& quotas);
  // As in Keep.Reply. Only gateways order copies, so none is on its way while they are all down.
  bool is_settling(bool gateways_are_down) const;
  os::Task<> append(protocol::Append request);
  // Waits until every release that has been taken is synced, and would be in a report.
  os::Task<> publish_releases();
  // Writes objects that some piece or hold is waiting for, as if its room had sent them.
  os::Task<> supply(std::span<const format::Object> made, bool is_awaited);
  // Does nothing if the session has gone meanwhile.
  os::Task<> add_made_base(SessionId id, format::Packed first_base);
  // Writes objects that copies have lost. verify() then makes those complete again.
  os::Task<> mend(std::vector<format::Object> found);
  // Those of a hold's lists that are not on the disk.
  std::vector<format::Object> unwritten(const SharedLists& named) const;
  // Reads what has not been read since boot, syncs what is new, and reviews each copy.
  os::Task<> verify(std::vector<HoldId> ids);
  // Retracts every piece and copy that has lost an object. It also happens by itself, within a
  // second.
  os::Task<> review();

  // As Holds::weigh(), for any marks.
  os::Task<uint64_t> weigh(std::set<MarkId> marks);

  uint64_t share_bytes() const;
  // Once all holds take more, each new mark pushes the oldest out of the bin. The bin has its own
  // part of the budget, and whatever marks leave of their share.
  uint64_t most_bytes_with_bin() const;
  // These two are as in Usage.
  uint64_t excess_bin_bytes() const;
  uint64_t room_for_bin_bytes() const;
  // Rule 28: only a hold that comes from its maker calls these two. They may be unset.
  // Tries to have marks purged that take this many bytes, for a hold that waits. False if the
  // ledger has not answered. It does not throw.
  std::function<os::Task<bool>(uint64_t bytes)> purge_from_bin;
  // A new hold has added this many bytes.
  std::function<void(const HoldId&, uint64_t bytes)> on_new_hold;
  // Tries to free this many bytes of the bin with no purge. It may be unset, and does not throw.
  std::function<os::Task<>(uint64_t bytes, bool is_for_room)> thin_bin;
  // A tombstone has ended a hold of purpose PACKED. It may be unset.
  std::function<void(const MarkId&)> on_note_ended;
  uint64_t keeper_bytes = 0;  // Of the ledger's files.
  // These two are as in Usage.
  bool is_overfull() const {
    return holds.held_bytes() > Budget(volume.budget_bytes()).repair_share();
  }
  uint64_t largest_window_bytes() const { return largest_window_.get(); }

  Changes changes;
  Volume volume;
  ObjectTable objects;
  PieceLists lists;
  Teams teams;
  Pools pools;
  Catalogue catalogue;
  History history;
  Tombstones tombstones;
  Holds holds;
  Neighbours neighbours;
  Pager pager;
  Reclaimer reclaimer;

 private:
  struct Attempt;

  // Either the answer, or what must be waited for before there can be one.
  using Progress = std::variant<protocol::Keep::Reply::Answer, os::Task<>>;
  std::vector<Step> pass_over_bases_without_room(protocol::Store& request);
  bool would_be_evicted_first(const protocol::Store& request) const;
  // Returns whether their writer should now wait for a sync.
  bool note_streamed(uint64_t bytes);
  os::Task<> sync_streamed(std::span<const format::Object> latest);
  // False if it lacks a list.
  bool take_hold(protocol::Keep& request, Attempt& attempt);
  Progress advance(Attempt& attempt);
  os::Task<> seek_room(Attempt& attempt, uint64_t bytes);
  os::Task<> consult_archive(Attempt& attempt);
  uint64_t room_for_holds_bytes() const;
  uint64_t room_beside_ledger_bytes() const;
  void note_room();
  uint64_t most_held_bytes(const protocol::Keep& request, const Attempt& attempt) const;
  // Nothing, if the copy fits.
  std::optional<Progress> admit(Copy& copy, Attempt& attempt);
  std::optional<os::Task<>> free_paged_share(const Copy& copy, Attempt& attempt);
  os::Task<> drop_paged_splits();
  bool is_over_quota(const Copy& copy, Attempt& attempt);
  Progress take_from_bin(Copy& copy, Attempt& attempt, uint64_t lacking_bytes,
                         uint64_t most_purged_bytes);
  bool may_purge_for(const Copy& copy) const;
  os::Task<> purge(Attempt& attempt, uint64_t bytes) const;
  Progress refuse(Copy& copy);
  void publish_tombstones();
  os::Task<> look_after();
  os::Task<> archive_tombstones();

  os::Loop& loop_;
  os::Duration tombstone_recency_;
  double mark_share_;
  RecentPeak largest_window_;
  Hashers hashers_;
  uint64_t most_admitted_bytes_ = 0;  // The most that has been held, at boot or within the share.
  uint64_t last_room_bytes_ = UINT64_MAX;
  uint64_t tolerated_bytes_ = 0;           // What all holds took when their room fell below that.
  uint64_t purged_in_vain_for_bytes_ = 0;  // What a hold then still found no room for on the disk.
  os::Time settled_at_;
  os::Time new_until_ = os::Time::min();  // If it started empty.
  uint64_t streamed_bytes_ = 0;
  uint64_t synced_bytes_ = 0;    // Of those, as far as is known.
  uint64_t old_tombstones_ = 0;  // That have come since the last were archived.
  os::Signal archive_due_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
