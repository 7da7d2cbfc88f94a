#pragma once

#include "ledger/client.hpp"
#include "ledger/keepers.hpp"
#include "ledger/recovery.hpp"
#include "ledger/rows.hpp"
#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {

// Recorders that find one another by their seeds, and a client of their ledger.
struct Cluster : World {
  explicit Cluster(uint64_t seed = 1) : World(seed) {}

  Machine& add_stopped(const std::string& zone = "") {
    Machine& machine = add_stopped_machine(budget_bytes);
    machine.options.zone = zone;
    machine.options.seeds = seeds;
    machine.options.ledger = options;
    machine.options.mark_share = mark_share;
    return machine;
  }
  // Returns once they have as many keepers as they should.
  void start(int count, int zones = 0) {
    for (int i = 0; i < count; ++i)
      add_stopped(zones == 0 ? "" : fmt::format("z{}", i % zones)).start();
    ASSERT_TRUE(has_keepers(std::min(9, count - 1 + count % 2), 20s));
  }
  Machine& at(const os::Address& address) {
    return *std::ranges::find(machines(), address, &Machine::address);
  }
  Machine& leader() {
    EXPECT_TRUE(is_confirmed());
    return at(ledger.leader());
  }
  Machine& keeper(int seat) { return at(ledger.keepers().seats(seat).address()); }
  bool is_keeper(const Machine& machine) const {
    return std::ranges::count(ledger.keepers().seats(), machine.address(),
                              &protocol::RecorderInfo::address) > 0;
  }
  Machine& non_keeper() {
    return *std::ranges::find_if_not(machines(), std::bind_front(&Cluster::is_keeper, this));
  }
  // Whether it comes to have so many, all running under their seats' ids.
  bool has_keepers(int count, os::Duration limit = 1min) {
    const auto is_there = [this](const protocol::RecorderInfo& seat) {
      return std::ranges::any_of(machines(), [&](const Machine& machine) {
        return machine.is_up() && machine.info().SerializeAsString() == seat.SerializeAsString();
      });
    };
    return eventually(
        [&] {
          return is_confirmed() && ledger.keepers().seats_size() == count &&
                 std::ranges::all_of(ledger.keepers().seats(), is_there);
        },
        limit);
  }

  bool is_confirmed() { return static_cast<bool>(client.run(os::attempt(ledger.read({})))); }
  bool has_row(const Bytes& key) {
    protocol::ReadLedger question;
    question.add_ranges()->set_first(key);
    return client.run(ledger.read(question, 1min)).rows_size() == 1;
  }
  // Nothing, if it had no quorum.
  std::optional<ledger::Answer> propose(const ledger::Change& change,
                                        std::vector<Bytes> given_up = {}) {
    auto changed = client.run(os::attempt(
        ledger.change(change.SerializeAsString(), ledger::Client::kTimeout, std::move(given_up))));
    if (!changed) return std::nullopt;
    newest = changed->entry;
    return format::parse<ledger::Answer>(changed->answer, "the answer");
  }
  // Adds a row that stays for good, and remembers it if that is acknowledged.
  bool write_row(size_t bytes = 10) {
    ledger::Change change;
    format::MarkInfo& mark = *change.mutable_enrol()->add_marks()->mutable_mark();
    mark.set_id(client.host().random.id<MarkId>().bytes());
    mark.set_note(std::string(bytes, 'n'));
    const std::optional<ledger::Answer> answer = propose(change);
    if (!answer || answer->refusal() != ledger::Answer::NONE) return false;
    written.push_back(ledger::mark_key(MarkId(mark.id())));
    return true;
  }
  void expect_all_rows() {
    for (const Bytes& key : written) ASSERT_TRUE(has_row(key));
  }

  void release(const Keep& held, bool purge = false) {
    ledger::Change change;
    change.mutable_release()->add_marks(held.hold().mark().id());
    change.mutable_release()->set_purge(purge);
    make(change);
  }
  void restore(const Keep& held) {
    ledger::Change change;
    change.mutable_restore()->add_marks(held.hold().mark().id());
    make(change);
  }
  ledger::Change drain_of(const Bytes& id, ledger::MemberRow::State state) const {
    ledger::Change change;
    change.set_seen(newest);
    change.mutable_set_drain()->set_recorder(id);
    change.mutable_set_drain()->set_state(state);
    return change;
  }
  // Returns once recorders that hear the ledger have acted on it.
  void make(ledger::Change change) {
    change.set_seen(newest);
    const std::optional<ledger::Answer> answer = propose(change);
    ASSERT_TRUE(answer.has_value());
    ASSERT_EQ(answer.value_or(ledger::Answer()).why(), "");
    universe.run_for(1100ms);
  }

  static ledger::KeyHolder key_of(const os::Identity& identity) {
    return {"operator/desk",
            [identity](BytesView order) { return os::sign(order, identity.private_key); }};
  }
  std::vector<ledger::MoveResult> confirm_moves(std::vector<os::Address> addresses) {
    return desk.run(
        ledger::confirm_moves(desk.host(), key_of(sim::authority()), std::move(addresses)));
  }
  ledger::RebuildResult rebuild(const Machine& seed) {
    return desk.run(
        ledger::rebuild_ledger(desk.host(), key_of(sim::authority()), {seed.address()}));
  }

  // These four are for the recorders that are added next.
  uint64_t budget_bytes = 10 * kMB;
  double mark_share = 0.5;
  ledger::Options options;
  std::vector<os::Address> seeds{"m0:7410", "m1:7410", "m2:7410"};

  sim::Process desk{universe, "desk", protocol::Role::kOperator};
  ledger::Client ledger{client.host(), [this] { return seeds; }};
  uint64_t newest = 0;
  std::vector<Bytes> written;
};

}  // namespace tickrec::recorder::testing
