#pragma once

#include "os/turnstile.hpp"
#include "recorder/cold/cold_store.hpp"
#include "recorder/cold/surroundings.hpp"

namespace tickrec::recorder {

// Puts marks into cold stores, a few at a time. It drops nothing: once a mark's packs have been
// read back it keeps their note, as a hold that repair then copies.
class Packer {
 public:
  // The rest of the desk.
  struct Desk {
    // These two are as ColdDesk's, so a mark can go from one store to another.
    std::function<os::Task<protocol::ListHolds::Reply>(protocol::ListHolds::Reply)> unpack;
    protocol::ObjectSource read;
    // The mark may have packs but no note, as when it was purged meanwhile.
    std::function<void(const MarkId&)> on_failure;
  };

  Packer(os::Loop& loop, ColdStores& stores, const ColdSurroundings& surroundings, Desk desk);

  // It replies at once, so that a slow store times no order out.
  protocol::PackHolds::Reply take(protocol::PackHolds order);
  uint64_t packed_marks() const { return packed_marks_; }

 private:
  using Key = std::pair<MarkId, Bytes>;  // With the store's id.

  os::Task<> see_through(Key key, protocol::PackHolds order);
  os::Task<> pack(protocol::PackHolds order);
  os::Task<> write_packs(ColdStore& store, cold::Note& note);
  os::Task<cold::PackEntry> add_in_turn(cold::PackStore packs, cold::Claimant by,
                                        cold::PackStore::Objects objects);

  os::Loop& loop_;
  ColdStores& stores_;
  const ColdSurroundings& surroundings_;
  const Desk desk_;
  std::set<Key> taken_;
  uint64_t packed_marks_ = 0;
  std::set<std::string> adding_;  // The groups of packs.
  os::Signal added_{loop_};
  os::Turnstile turns_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
