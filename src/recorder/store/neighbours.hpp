#pragma once

#include "os/signal.hpp"
#include "protocol/directory.pb.h"
#include "recorder/disk/volume.hpp"

namespace tickrec::recorder {

// Whether it stands for a recorder whose address has been disowned: see Neighbours::take_over().
bool is_disowned(const os::Address& address);

// The id under which a folder is known while it is fenced at `address`.
Bytes fenced_id(BytesView own_id, const os::Address& address);

// The other recorders that this one remembers over a restart. A gateway names a few, so that one
// which starts from nothing can tell when it has not yet heard from all. The rest are its roster.
class Neighbours {
 public:
  using List = google::protobuf::RepeatedPtrField<protocol::RecorderInfo>;
  using Members = google::protobuf::RepeatedPtrField<protocol::Member>;

  Neighbours(os::Loop& loop, Volume& volume) : loop_(loop), volume_(volume), named_(loop) {}

  // Call it once the folder has been read. A folder that wakes at another address with other
  // settings may be a backup that is being tried beside its cluster, and must not call that
  // cluster. Those whom it remembers are then still missed, but at addresses that lead nowhere,
  // until they are met through the settings.
  void take_over(const protocol::RecorderInfo& self, const std::vector<os::Address>& gateways,
                 const std::vector<os::Address>& seeds);
  // Before that: where the folder last ran, if it ever met another server.
  std::optional<os::Address> last_address() const;
  // Those of the settings that may be called.
  std::vector<os::Address> seeds() const;

  // It may do nothing: gateways repeat the list at every heartbeat, and need not agree on it.
  void offer(const List& neighbours);
  const List& list() const { return known_.neighbours(); }
  // Notified when the list changes.
  os::Signal& named() { return named_; }

  void save(Members members);
  const Members& members() const { return known_.members(); }
  // Of the list and the roster together.
  List all_but(const protocol::RecorderInfo& self) const;

  // The recorder's own standing is kept in the same record.
  void save_standing(Bytes standing);
  const Bytes& standing() const { return known_.standing(); }
  // Waits until the standing is durable.
  os::Task<> sync();

  // For recovery.
  void adopt(const Place& place, BytesView payload);

 private:
  bool has_member_at(const os::Address& address) const;
  void disown_seeds(const std::vector<os::Address>& seeds);
  void disown_addresses();
  void write();

  os::Loop& loop_;
  Volume& volume_;
  protocol::Acquaintances known_;
  Record record_{EntryKind::kNeighbours, {}};
  bool is_written_ = true;
  uint64_t standings_saved_ = 0;
  uint64_t standings_synced_ = 0;
  os::Time offered_ = os::Time::min();
  os::Signal named_;
};

}  // namespace tickrec::recorder
