#pragma once

#include <deque>

#include "base/log.hpp"
#include "gateway/fake_inventories.hpp"
#include "gateway/index/index.hpp"
#include "gateway/index/timing.hpp"
#include "ledger/rows.hpp"
#include "sim/universe.hpp"

namespace tickrec::gateway::testing {

// An index that hears fake recorders directly, in simulated time.
class FakeFleet {
 public:
  FakeFleet() { log::set_level(log::Level::kOff); }

  // They are on machines m0, m1 and so on, dealt round the zones z0, z1 and so on.
  void add_recorders(size_t count, size_t zones = 0) {
    for (size_t i = 0; i < count; ++i) {
      const size_t number = recorders.size();
      recorders.emplace_back(random, fmt::format("m{}", number),
                             zones > 0 ? fmt::format("z{}", number % zones) : "");
    }
    report();
  }

  protocol::Inventory::Reply report(size_t recorder) {
    return index.hear(recorders.at(recorder).take_inventory(), true);
  }
  void report() {
    for (size_t i = 0; i < recorders.size(); ++i) {
      if (!recorders[i].silent) report(i);
    }
  }
  void pass(std::chrono::seconds time) {
    for (auto passed = 0s; passed < time; ++passed) {
      universe.run_for(1s);
      report();
      index.check_presence();
    }
  }

  format::Hold put(const format::Hold& hold, std::initializer_list<size_t> holders) {
    for (const size_t holder : holders) {
      recorders.at(holder).add(hold);
      report(holder);
    }
    return hold;
  }
  format::Hold new_mark(std::initializer_list<size_t> holders, const std::string& note = "") {
    return put(fake_hold(random, fake_session(random), note), holders);
  }
  format::Hold old_mark(std::initializer_list<size_t> holders) {
    format::Hold hold = new_mark(holders);
    pass(kGrace);
    return hold;
  }
  void edit(const format::Hold& hold, const std::string& key, const std::string& value) {
    ledger::EditRow row;
    row.set_key(key);
    row.set_value(value);
    const Mark& mark = mark_of(hold);
    index.hear_row(ledger::edits_prefix(mark.id) + fmt::format("{:04}", mark.edits.size()),
                   row.SerializeAsString());
  }
  void set_state(size_t recorder, ledger::MemberRow::State state) {
    ledger::MemberRow row;
    *row.mutable_recorder() = recorders.at(recorder).info;
    row.set_state(state);
    index.hear_row(ledger::member_key(RecorderId(row.recorder().id())), row.SerializeAsString());
  }
  const Mark& mark_of(const format::Hold& hold) const {
    return *index.marks().find(MarkId(hold.mark().id()));
  }

  sim::Universe universe;
  sim::Process process{universe, "gateway"};
  os::Random& random = process.host().random;
  Index index{process.host().loop, 3};
  std::deque<FakeRecorder> recorders;
};

}  // namespace tickrec::gateway::testing
