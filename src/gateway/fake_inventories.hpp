#pragma once

#include <string>

#include "format/records.hpp"
#include "os/host.hpp"
#include "protocol/inventory.pb.h"

// Inventories without recorders behind them, for tests and benchmarks.
namespace tickrec::gateway::testing {

inline format::SessionInfo fake_session(os::Random& random, const std::string& map = "dunes") {
  format::SessionInfo session;
  session.set_id(random.id<SessionId>().bytes());
  session.set_room(fmt::format("room-{}", random.below(10'000)));
  session.set_game("ashfall");
  session.set_map(map);
  session.set_build(Bytes(BuildId::kSize, 'b'));
  session.set_steps_per_second(30);
  return session;
}

// The window of a new mark, as an inventory gives it.
inline format::Hold fake_hold(os::Random& random, const format::SessionInfo& session,
                              const std::string& note = "") {
  format::Hold hold;
  hold.set_id(random.id<HoldId>().bytes());
  *hold.mutable_session() = session;
  *hold.mutable_steps() = *hold.mutable_asked() = format::to_steps({Step(0), Step(900)});
  hold.mutable_mark()->set_id(random.id<MarkId>().bytes());
  hold.mutable_mark()->set_session(session.id());
  hold.mutable_mark()->set_step(900);
  hold.mutable_mark()->set_note(note);
  return hold;
}

inline format::Hold follow_up(os::Random& random, format::Hold hold,
                              format::Hold::Purpose purpose) {
  hold.set_id(random.id<HoldId>().bytes());
  hold.set_purpose(purpose);
  return hold;
}

// Collects what one recorder has to say next.
class FakeRecorder {
 public:
  FakeRecorder(os::Random& random, const std::string& machine, const std::string& zone = "") {
    info.set_id(random.id<RecorderId>().bytes());
    info.set_address(machine + ":7410");
    info.set_machine(machine);
    info.set_zone(zone);
    usage.set_share_bytes(1000);
  }

  protocol::HoldEntry& add(const format::Hold& hold) {
    protocol::HoldEntry& entry = *next.add_holds();
    *entry.mutable_hold() = hold;
    entry.set_bytes(100);
    return entry;
  }
  void add(const format::SessionInfo& session, StepRange kept, bool live) {
    protocol::SessionEntry& entry = *next.add_sessions();
    entry.set_id(session.id());
    *entry.mutable_info() = session;
    *entry.add_kept() = format::to_steps(kept);
    entry.set_live(live);
  }
  // What it adds from now on is all that it has.
  void restart() {
    ++boot_;
    sequence_ = 0;
    next.Clear();
  }

  protocol::Inventory take_inventory() {
    protocol::Inventory inventory = std::exchange(next, {});
    inventory.set_workers("");
    *inventory.mutable_recorder() = info;
    *inventory.mutable_usage() = usage;
    inventory.set_boot(boot_);
    inventory.set_ledger_entry(UINT64_MAX);
    inventory.set_first(sequence_ == 0);
    inventory.set_sequence(++sequence_);
    return inventory;
  }

  protocol::RecorderInfo info;
  protocol::Usage usage;
  protocol::Inventory next;
  bool silent = false;

 private:
  uint64_t boot_ = 1;
  uint64_t sequence_ = 0;
};

}  // namespace tickrec::gateway::testing
