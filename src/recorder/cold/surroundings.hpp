#pragma once

#include "protocol/inventory.pb.h"
#include "protocol/object_sender.hpp"
#include "recorder/store/pager.hpp"

namespace tickrec::recorder {

class Directory;
class Member;
class Store;

// All that the cold stores need of the rest of the recorder.
struct ColdSurroundings {
  // on_disk() finds a mark's objects only while this is kept.
  std::function<os::Task<Pager::Use>(MarkId)> use;
  // The mark's verified holds here, as they are stored.
  std::function<os::Task<protocol::ListHolds::Reply>(MarkId)> holds_of;
  protocol::ObjectSource on_disk;
  std::function<os::Task<protocol::Keep::Reply>(protocol::Keep)> keep;
  // The first that may have a note here, and a higher id.
  std::function<std::optional<MarkId>(const MarkId&)> mark_after;
  std::function<os::Task<std::vector<os::Address>>(MarkId)> other_holders;
  // The tombstones that surely are of these marks, which are in order.
  std::function<os::Task<std::vector<format::Tombstone>>(std::vector<MarkId>)> ends_of;
  // This cluster's folder in a store. Throws kUnavailable until the ledger is known.
  std::function<std::string()> folder;
  std::function<size_t()> fleet_size;  // Roughly.
};

// These must outlive it.
ColdSurroundings surroundings_in(Store& store, Directory& directory, Member& member);

// Of the notes that count here.
os::Task<> add_packings(Store& store, const protocol::WhichHolds& question,
                        protocol::WhichHolds::Reply& reply);

}  // namespace tickrec::recorder
