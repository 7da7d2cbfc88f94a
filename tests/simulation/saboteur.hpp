#pragma once

#include "protocol/inventory.pb.h"
#include "protocol/rpc.hpp"
#include "simulation/referee.hpp"

namespace tickrec::simulation {

// Causes faults. Between two calls of end_faults() it harms the data of at most two machines, which
// is what three copies are promised to survive. All other faults are unlimited.
class Saboteur {
 public:
  Saboteur(Studio& studio, Referee& referee) : studio_(studio), referee_(referee) {}

  void unsettle_network();
  void strike();
  // One of the faults that bear most on agreement.
  void strike_at_agreement();
  // A cold store that is harmed counts as the machines that it is declared to be.
  void strike_at_cold_store();
  // Cuts off one of the mark's holders during `release`, and then kills all other servers.
  void hide_release(const MarkId& mark, const std::function<void()>& release);
  // Has a mark and its session copied, and freezes the source during `meanwhile`, just after it has
  // learnt what the target lacks.
  void interrupt_repair(const MarkId& mark, const std::function<void()>& meanwhile);
  void end_faults();

  std::vector<std::string> desks;  // The machines from which people make changes.

 private:
  struct Fault {
    const char* name;
    void (Saboteur::*cause)();
  };

  void crash();
  void pause();
  void lose_power();
  void lose_all_power();
  void isolate();
  void cut_one_way();
  void destroy();
  void roll_back();
  void damage();
  void garble();
  void give_wrong_orders();
  void fail_sync();
  void fill_disk();
  void wipe_gateway();
  void stop_all_gateways();
  void split();
  void stall_link();
  void set_clocks_wrong();
  void clone();
  void roll_back_two();
  void restart_several();
  void silence_store();
  void slow_store();
  void unsettle_store();
  void fill_store();
  void damage_store();
  void wipe_store();
  // Null if that would be more harm than this round may have.
  sim::BucketServer* store_to_harm();
  void cause(const Fault& fault);

  template <typename List>
  auto& any(List& list) {
    return list[studio_.universe.random().below(list.size())];
  }
  Node& any_node();
  // Null if it has no acknowledged hold.
  const SeenHold* hold_of(const MarkId& mark) const;
  // A machine whose data may be harmed in this round.
  std::string victim();
  // Kills a machine's recorders, does `to_disk`, and starts them later.
  void take_down(const std::string& machine, const std::function<void(sim::Storage&)>& to_disk);
  void kill_for_a_while(Node& node);
  protocol::CopyHolds copy_order(const SeenHold& seen);
  void order(const os::Address& recorder, const protocol::Message& request);
  void later(std::function<void()> undo);

  Studio& studio_;
  Referee& referee_;
  std::vector<std::string> victims_;
  std::set<size_t> harmed_stores_;
  size_t harm_to_stores_ = 0;  // In machines.
  struct Undo {
    std::function<void()> action;
    os::Timer timer;
  };
  std::deque<Undo> undos_;
};

}  // namespace tickrec::simulation
