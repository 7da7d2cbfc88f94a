#pragma once

#include "protocol/directory.pb.h"
#include "simulation/autopsy.hpp"
#include "simulation/referee.hpp"

namespace tickrec::simulation {

// Judges each reply at the instant its server sends it, against what is then on the disks.
class Wiretap {
 public:
  Wiretap(Studio& studio, Referee& referee);
  ~Wiretap() { studio_.universe.wires.on_reply = nullptr; }

 private:
  using Call = sim::Wires::Request;

  void on_reply(const Call& call, const Bytes& frame);
  template <typename... Requests>
  void dispatch(const Call& call, const Bytes& frame);
  void on(const Call& call, const protocol::Keep& keep, const protocol::Keep::Reply& reply);
  void on(const Call& call, const protocol::Append& append, const protocol::Append::Reply&);
  void on(const Call& call, const protocol::ReleaseMarks& release,
          const protocol::ReleaseMarks::Reply&);
  void on(const Call& call, const protocol::DropSpares& drop, const protocol::DropSpares::Reply&);
  void on(const Call& call, const protocol::Inventory& inventory,
          const protocol::Inventory::Reply& reply);
  void on(const Call& call, const protocol::ListHolds& request,
          const protocol::ListHolds::Reply& reply);
  void on(const Call& call, const protocol::ConfirmHolds& question,
          const protocol::ConfirmHolds::Reply& reply);
  void on(const Call& call, const protocol::LocateMark& locate,
          const protocol::LocateMark::Reply& reply);
  void on(const Call& call, const protocol::SearchMarks&,
          const protocol::SearchMarks::Reply& reply);

  void follow_repair(const os::Address& recorder, const HoldId& hold,
                     const protocol::Keep::Reply& reply);
  void check_not_released(const os::Address& gateway, const MarkId& mark);
  void check_share(const os::Address& recorder, const HoldId& hold,
                   const protocol::Keep::Reply& reply);
  void check_durable(const os::Address& recorder, const HoldId& hold, const MarkId& mark);
  void check_tombstone(const Call& call, const format::Tombstone& tombstone);
  void check_caught_up(const os::Address& recorder, const HoldId& hold);
  sim::Storage& disk_of(const os::Address& recorder);

  Studio& studio_;
  Referee& referee_;
  std::set<std::pair<Bytes, HoldId>> within_share_;               // By recorder id.
  std::map<MarkId, std::map<os::Address, os::Time>> tombstones_;  // When each was confirmed.
  std::map<MarkId, os::Time> released_at_;
  std::map<HoldId, std::set<os::Address>> listed_by_;
  std::map<os::Address, os::Time> caught_up_at_;
  std::map<std::pair<os::Address, HoldId>, os::Time> kept_at_;
  std::map<os::Address, uint64_t> evicted_bytes_;
  std::map<std::pair<os::Address, HoldId>, uint64_t> evicted_before_repair_;
};

}  // namespace tickrec::simulation
