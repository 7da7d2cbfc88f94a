#pragma once

#include "protocol/delegates.pb.h"
#include "protocol/directory.pb.h"
#include "simulation/autopsy.hpp"
#include "simulation/ledger_tap.hpp"
#include "simulation/overheard_lists.hpp"
#include "simulation/referee.hpp"

namespace tickrec::simulation {

// Judges each reply at the instant its server sends it, against what is then on the disks.
class Wiretap {
 public:
  Wiretap(Studio& studio, Referee& referee);
  ~Wiretap();

 private:
  using Call = sim::Wires::Request;

  void on_reply(const Call& call, const Bytes& frame);
  template <typename... Requests>
  void dispatch(const Call& call, const Bytes& frame);
  void on(const Call& call, const protocol::Store& store, const protocol::Store::Reply& reply);
  void on(const Call& call, const protocol::Remake& remake, const protocol::Remake::Reply& reply);
  void on(const Call& call, const protocol::MakeChunks& make,
          const protocol::MakeChunks::Reply& reply);
  void on(const Call& call, const protocol::Keep& keep, const protocol::Keep::Reply& reply);
  void on(const Call& call, const protocol::Append& append, const protocol::Append::Reply&);
  void on(const Call& call, const ledger::Canvass& request, const ledger::Canvass::Reply& reply) {
    ledger_tap_.on_reply(call, request, reply);
  }
  void on(const Call& call, const ledger::Submit& request, const ledger::Submit::Reply& reply);
  void on(const Call& call, const protocol::DropSpares& drop, const protocol::DropSpares::Reply&);
  void on(const Call& call, const protocol::Inventory& inventory,
          const protocol::Inventory::Reply& reply);
  void on(const Call& call, const protocol::Bundle& bundle, const protocol::Bundle::Reply& reply);
  void on(const Call& call, const protocol::ListHolds& question,
          const protocol::ListHolds::Reply& reply);
  void on(const Call& call, const protocol::SearchMarks&,
          const protocol::SearchMarks::Reply& reply);

  unsigned machines_in_stores(const format::Hold& hold);
  bool may_be_full_without_ballast(const os::Address& recorder) const;
  void follow_repair(const os::Address& recorder, const HoldId& hold,
                     const protocol::Keep::Reply& reply);
  void check_share(const os::Address& recorder, const HoldId& hold,
                   const protocol::Keep::Reply& reply);
  void check_durable(const os::Address& recorder, const HoldId& hold, const MarkId& mark);
  void check_tombstone(const Call& call, const format::Tombstone& tombstone);
  sim::Storage& disk_of(const os::Address& recorder);

  Studio& studio_;
  Referee& referee_;
  OverheardLists lists_;
  LedgerTap ledger_tap_{studio_, referee_};
  std::set<std::pair<Bytes, HoldId>> within_share_;           // By recorder id.
  std::map<MarkId, std::map<os::Address, os::Time>> purged_;  // When each recorder reported it.
  std::map<os::Address, uint64_t> evicted_bytes_;
  std::map<std::pair<os::Address, HoldId>, uint64_t> evicted_before_repair_;
};

}  // namespace tickrec::simulation
