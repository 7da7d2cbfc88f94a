#include "recorder/testing.hpp"

// Marks, releases, re-runs and repairs arrive at each stage of eviction and compaction, and the
// recorder then crashes at a later one. The simulation moves by events, so counting them names
// every point at which the recorder waits for anything.
namespace tickrec::recorder::testing {
namespace {

constexpr uint64_t kBudgetBytes = 2 * kMB;

// A disk with a hold in every segment, so that only compaction can free any of it.
class Race : public World {
 public:
  explicit Race(uint64_t seed) : World(seed) {
    for (int i = 0; i < 32; ++i) {
      Room& room = rooms_.emplace_back(new_room());
      store(machine, room, play(room, 30, 24'000), true);
      const Piece chunk = piece(Piece::BASE, 1, 1, 5000);
      held_.push_back(keep_of(room, {room.pieces.back(), chunk}));
      EXPECT_EQ(keep(machine, held_.back()), Keep::Reply::HELD);
    }
    universe.run_for(2s);
    Room large = new_room();
    protocol::Store request = store_of(large, play(large, 10, 600'000));
    pressure_.spawn(ignore_errors(object_sender.deliver(machine.address(), request)));
  }

  // False once the disk has made room, and there are no more stages.
  bool advance(int events) {
    for (int i = 0; i < events; ++i) {
      universe.scheduler.advance(os::kNever);
      EXPECT_LE(machine.storage.used_bytes(), kBudgetBytes);
    }
    return pressure_.size() > 0;
  }

  void send_everything() {
    // Only the recorder has the bytes of the oldest session, and they are the first to go.
    mark_ = keep_of(rooms_[0], rooms_[0].pieces);
    repair_ = new_keep();
    repair_.set_repair(true);
    protocol::Fetch rerun;
    for (const Piece& piece : held_[1].hold().pieces()) rerun.add_ids(piece.objects(0));

    os::Host& host = client.host();
    calls_.spawn(note(protocol::call(host, machine.address(), mark_, 1min), marked_));
    calls_.spawn(note(object_sender.deliver(machine.address(), repair_), repaired_));
    calls_.spawn(note(protocol::call(host, machine.address(), rerun, 1min), fetched_));
    calls_.spawn(
        note(protocol::call(host, machine.address(), release_of(held_[2]), 1min), released_));
  }
  void await_answers() {
    while (calls_.size() > 0) advance(1);
    EXPECT_TRUE(marked_ && repaired_ && fetched_ && released_);
    if (marked_ && marked_->answer() == Keep::Reply::MISSING) {
      protocol::Fetch gone;
      *gone.mutable_ids() = marked_->missing();
      EXPECT_THAT(ask(machine, gone).objects(), ::testing::Each(""));
    }
  }
  void stop_calls() {
    calls_.cancel();
    pressure_.cancel();
  }

  void check_promises() {
    for (size_t i = 0; i < held_.size(); ++i) {
      if (i == 2 && !released_) continue;
      EXPECT_EQ(has(machine, held_[i]), i != 2) << "hold " << i;
    }
    EXPECT_TRUE(!was_marked() || has(machine, mark_));
    EXPECT_TRUE(!repaired_ || has(machine, repair_));
    for (int i = 0; fetched_ && i < fetched_->objects_size(); ++i) {
      EXPECT_EQ(fetched_->objects(i), content_of(held_[1].hold().pieces(i)));
    }
    for (const Room& room : rooms_)
      EXPECT_TRUE(serves(machine, pieces_on(machine, room.info.id())));
    flood(machine, kBudgetBytes / 4);
    EXPECT_LE(machine.counter("peak_used_bytes"), kBudgetBytes);
  }
  bool was_marked() const { return marked_ && marked_->answer() == Keep::Reply::HELD; }

  Machine& machine = add_machine(kBudgetBytes);

 private:
  template <typename Reply>
  static os::Task<> ignore_errors(os::Task<Reply> call) {
    co_await os::attempt(std::move(call));
  }
  template <typename Reply>
  static os::Task<> note(os::Task<Reply> call, std::optional<Reply>& answer) {
    os::Outcome<Reply> outcome = co_await os::attempt(std::move(call));
    if (outcome) answer = *outcome;
  }

  std::vector<Room> rooms_;
  std::vector<Keep> held_;
  Keep mark_;
  Keep repair_;
  std::optional<Keep::Reply> marked_;
  std::optional<Keep::Reply> repaired_;
  std::optional<protocol::Fetch::Reply> fetched_;
  std::optional<protocol::Append::Reply> released_;
  os::Scope pressure_{client.host().loop};
  os::Scope calls_{client.host().loop};
};

TEST(Races, CallsAtEachStageOfReclaimingAreAnsweredTruly) {
  std::set<bool> marks_won;
  uint64_t compacted_bytes = 0;
  for (int stage = 0;; ++stage) {
    SCOPED_TRACE(stage);
    Race race(1);
    if (!race.advance(stage)) break;
    compacted_bytes = race.machine.counter("written_compaction_bytes");
    race.send_everything();
    race.await_answers();
    race.check_promises();
    marks_won.insert(race.was_marked());
  }
  EXPECT_EQ(marks_won.size(), 2U) << "the mark must win some races and lose others";
  EXPECT_GT(compacted_bytes, 0U);
}

TEST(Races, ACrashAtEachStageOfReclaimingBreaksNoPromise) {
  for (const bool power_too : {false, true}) {
    for (int stage = 0;; ++stage) {
      SCOPED_TRACE(fmt::format("stage {}, power {}", stage, power_too));
      Race race(2);
      const int calls_under_way = std::min(stage, stage % 50);
      if (!race.advance(stage - calls_under_way)) break;
      race.send_everything();
      race.advance(calls_under_way);
      race.stop_calls();
      power_too ? race.machine.lose_power() : race.machine.restart();
      race.check_promises();
    }
  }
}

// One seed's worth of everything at once, on a full disk that also fails.
class Churn : public World {
 public:
  explicit Churn(uint64_t seed) : World(seed) {}

  void act() {
    const uint64_t choice = universe.random().below(100);
    if (choice < 55) {
      stream();
    } else if (choice < 75) {
      mark();
    } else if (choice < 90) {
      release();
    } else if (choice < 93) {
      machine.storage.syncs_to_fail = 1;
    } else if (choice < 96) {
      universe.run_for(universe.random().up_to(20s));
    } else {
      choice < 98 ? machine.lose_power() : machine.restart();
    }
    EXPECT_LE(machine.storage.used_bytes(), machine.usage().used_bytes());
    EXPECT_LE(machine.counter("peak_used_bytes"), kBudgetBytes);
  }

  void check_promises() {
    machine.lose_power();
    for (const Keep& request : held_) EXPECT_TRUE(has(machine, request));
    for (const Keep& request : released_) EXPECT_EQ(keep(machine, request), Keep::Reply::ENDED);
    for (const auto& [id, entry] : view_of(machine).holds) EXPECT_FALSE(entry.damaged());
    EXPECT_GT(released_.size(), 10U);
  }

  Machine& machine = add_machine(kBudgetBytes);

 private:
  void stream() {
    if (room_.next_step > 300 * kSecond) room_ = new_room();
    newest_ = play(room_, 30, 1000 + universe.random().below(60'000));
    protocol::Store request = store_of(room_, newest_);
    request.set_ended(room_.next_step > 300 * kSecond);
    client.run(os::attempt(object_sender.deliver(machine.address(), request)));
  }
  void mark() {
    const Keep request = keep_of(room_, newest_);
    auto outcome = client.run(os::attempt(object_sender.deliver(machine.address(), request)));
    if (outcome && outcome->answer() == Keep::Reply::HELD) held_.push_back(request);
  }
  void release() {
    if (held_.empty()) return;
    const auto chosen = held_.begin() + static_cast<int>(universe.random().below(held_.size()));
    if (!refusal(machine, release_of(*chosen))) released_.push_back(*chosen);
    held_.erase(chosen);
  }

  Room room_ = new_room();
  std::vector<Piece> newest_;
  std::vector<Keep> held_;
  std::vector<Keep> released_;
};

TEST(Races, ChurnOnAFullAndFailingDiskBreaksNoPromise) {
  for (uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Churn churn(seed);
    for (int i = 0; i < 600; ++i) churn.act();
    churn.check_promises();
  }
}

}  // namespace
}  // namespace tickrec::recorder::testing
