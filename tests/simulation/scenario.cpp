#include "simulation/scenario.hpp"

#include "base/log.hpp"
#include "simulation/administrator.hpp"
#include "simulation/audit.hpp"
#include "simulation/ballast.hpp"
#include "simulation/disasters.hpp"
#include "simulation/engineer.hpp"
#include "simulation/index_spoiler.hpp"
#include "simulation/saboteur.hpp"
#include "simulation/triager.hpp"
#include "simulation/wiretap.hpp"

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;
using Phase = shared_memory::RoomState::Phase;

constexpr auto kRepairTime = 60s;
constexpr size_t kTriagers = 3;

struct Pace {
  int rounds;
  os::Duration between_events;
  bool races = false;
  bool changes = false;
  bool full_bins = false;  // No other mark is then released, since it might keep one copy only.
  bool young_rooms = false;
  bool spoils_indexes = false;
  bool brief_rooms = false;
  double timings_factor = 1;  // These two are as in Universe.
  double waits_factor = 1;
};

sim::Universe& varied(sim::Universe& universe, const Pace& pace) {
  universe.timings_factor = pace.timings_factor;
  universe.waits_factor = pace.waits_factor;
  return universe;
}

class Scenario {
 public:
  Scenario(uint64_t seed, const std::function<Shape(sim::SeededRandom&)>& shape, Pace pace)
      : universe_(seed), pace_(pace), studio_(varied(universe_, pace), shape(random_)) {}

  Verdict run() {
    universe_.run_for(3s);
    if (pace_.full_bins) fill_bins(studio_, referee_);
    for (const auto& [address, options] : studio_.recorder_options) {
      for (int count = 0; studio_.shape.full_disks && count < 10; ++count) {
        engineer_.start_filling(address, options.budget_bytes / 14);
      }
    }
    while (live_.size() < studio_.shape.rooms) live_.push_back(&open_room());
    hire_staff();
    for (int round = 0; round < pace_.rounds && referee_.verdict.violations.empty(); ++round) {
      saboteur_.unsettle_network();
      const os::Time end = universe_.now() + 20s + random_.up_to(40s);
      while (universe_.now() < end) {
        // Events often come in the middle of the last one's work.
        universe_.run_for(random_.up_to(random_.chance(0.4) ? 12ms : 2 * pace_.between_events));
        studio_.restart_failed();
        act();
      }
      calm_down();
      audit(round);
      // Among faults, a source or target is often down.
      for (int count = 0; pace_.races && count < 4; ++count) race_repair();
    }
    if (pace_.changes && referee_.verdict.violations.empty()) end_in_disaster();
    return referee_.verdict;
  }

 private:
  Room& open_room() {
    return studio_.open_room([this](const auto& room, const auto& press, const auto& answer) {
      referee_.on_answer(room, press, answer);
      if (referee_.promises.contains(press.mark)) engineer_.start_rerun(press.mark);
    });
  }

  void act() {
    if (pace_.spoils_indexes && random_.chance(0.04)) return index_spoiler_.strike();
    if (pace_.brief_rooms && random_.chance(pace_.changes ? 0.04 : 0.15))
      return end_a_marked_room();
    if (pace_.changes && random_.chance(0.86)) return change_something();
    if (pace_.young_rooms && random_.chance(0.4)) return trouble_the_young();
    if (!studio_.buckets.empty() && random_.chance(0.12)) return saboteur_.strike_at_cold_store();
    if (pace_.races && random_.chance(0.4)) return race_eviction();
    if (pace_.races && random_.chance(0.2)) return race_repair();
    Room*& room = live_[random_.below(live_.size())];
    const uint64_t draw = random_.below(100);
    if (draw < 25) return press(*room);
    if (draw < 50) return saboteur_.strike();
    if (draw < 56) return fill(any_recorder());
    if (draw < 95) return use_the_cluster();
    if (draw < 96) return room->game->lose_next_record();
    if (draw < 97) return room->game->leave_next_step_unhashed();
    press(*room);
    room->game->end(random_.chance(0.5) ? Phase::kExited : Phase::kCrashed);
    room = &open_room();
  }

  // As a real one exits. It would otherwise make up for a base that it should not have left out.
  static os::Task<> stop_when_done(sim::Process& process, uplink::Uplink& uplink) {
    const bool is_done = co_await uplink.finished();
    if (is_done) process.pause();
  }

  void end_a_marked_room() {
    Room*& room = live_[random_.below(live_.size())];
    press(*room);
    room->game->end(Phase::kExited);
    room = &open_room();
  }

  void trouble_the_young() {
    Studio::Worker& worker = studio_.workers[random_.below(studio_.workers.size())];
    const uint64_t draw = random_.below(100);
    if (draw < 12) return studio_.start(worker.node);
    if (draw < 15) return worker.node.process.reset();
    if (draw < 24 && worker.node.process) {
      if (draw < 18) worker.node.process->pause();
      worker.service->lies = draw >= 21;
      worker.service->time_for_call = random_.up_to(200ms);
      return;
    }
    Room*& room = live_[random_.below(live_.size())];
    room->game->end(Phase::kExited);
    if (sim::Process* process = room->node.process.get())
      process->start<os::Scope>(process->host().loop)
          .spawn(stop_when_done(*process, *room->uplink));
    room = &open_room();
    if (random_.chance(0.7)) return;
    universe_.run_for(random_.up_to(500ms));
    press(*room);
  }

  static void press(Room& room) {
    log::info("PRESS", "mark", room.game->press(), "machine", room.node.machine);
    Studio::wake_uplink(room);
  }

  void use_the_cluster() {
    engineer_.start_listing();
    if (random_.chance(0.12)) {  // The eviction that this sets off meets what follows on its way.
      for (const auto& [address, options] : studio_.recorder_options) fill(address);
    }
    const uint64_t draw = random_.below(100);
    if (draw < 15) return with_a_mark(&Engineer::start_rerun);
    if (draw < 20 && !pace_.full_bins) return hide_a_release();
    if (draw < 45 && !pace_.full_bins) return release_any();
    if (draw < 65) return with_a_mark(&Engineer::start_widening);
    if (draw < 75) return with_a_mark(&Engineer::start_marking_again);
    engineer_.start_marking(*studio_.rooms[random_.below(studio_.rooms.size())].game);
  }

  void hire_staff() {
    administrator_.emplace(studio_, referee_);
    saboteur_.desks.emplace_back("operations");
    while (triagers_.size() < kTriagers) hire_triager();
  }

  void hire_triager() {
    triagers_.emplace_back(studio_, referee_, triagers_.size());
    saboteur_.desks.push_back(triagers_.back().name());
  }

  void change_something() {
    const uint64_t draw = random_.below(200);
    if (draw < 7) return saboteur_.strike_at_agreement();
    if (draw < 9) return administrator_->start_drain();
    if (draw < 10) {
      administrator_->start_revocation(triagers_[triagers_.size() - kTriagers].token_id());
      return hire_triager();
    }
    if (draw < 16) return press(*live_[random_.below(live_.size())]);
    // Nearly all work is on one mark at a time, so that requests meet.
    if (!busy_mark_ || random_.chance(referee_.may_be_purged(*busy_mark_) ? 0.15 : 0.03))
      busy_mark_ = any_mark();
    // Whoever was revoked last keeps trying.
    const size_t at_work = std::min(triagers_.size(), kTriagers + 1);
    Triager& triager = triagers_[triagers_.size() - 1 - random_.below(at_work)];
    if (busy_mark_) triager.start_work_on(*busy_mark_);
  }

  void audit_changes() {
    Triager& triager = triagers_.back();
    referee_.require(administrator_->is_done(), "with no fault, an operator's change still waits");
    for (const auto& [mark, promise] : std::map(referee_.promises)) {
      for (const os::Address& gateway : studio_.gateway_addresses) triager.read_now(mark, gateway);
    }
  }

  void restore_some() {
    Triager& triager = triagers_.back();
    for (const auto& [mark, promise] : std::map(referee_.promises)) {
      if (mark != busy_mark_ && !(promise.is_binned && random_.chance(0.5))) continue;
      if (promise.is_binned) referee_.reach("a mark was restored for the audit");
      triager.change_now(mark, 1s);
      triager.read_now(mark, studio_.any_gateway(random_));
      for (const StepRange steps : promise.windows) {
        const auto outcome = engineer_.rerun_now(mark, steps);
        referee_.require(outcome || referee_.may_be_purged(mark),
                         "rule 28: restored mark {} cannot be re-run: {}", mark,
                         outcome ? "" : outcome.error().what());
      }
    }
  }

  void end_in_disaster() {
    const std::optional<MarkId> mark = any_mark();
    if (!mark) return;
    universe_.run_for(2s);  // For the audit's own mark to be enrolled.
    Disasters disasters(studio_, referee_, engineer_, triagers_.back());
    const uint64_t draw = random_.below(4);
    if (draw == 0) return disasters.lose_most_disks();
    if (draw == 3) return disasters.lose_the_quorum(*live_.front());
    if (draw == 2 && studio_.shape.recorder_machines >= 5) {
      disasters.lose_the_leader(*mark);
    } else {
      disasters.move_the_cluster();
      calm_down();
      audit(pace_.rounds);
    }
    // Those two leave the studio whole.
    disasters.hold_a_drill(*mark, [this] {
      Room& room = open_room();
      universe_.run_for(500ms);
      press(room);
      room.game->end(Phase::kExited);
    });
    universe_.run_for(20s);
    random_.chance(0.5) ? disasters.lose_every_keeper() : disasters.forget_a_purge();
  }

  void release_any() {
    if (const auto mark = any_mark()) triagers_.back().start_release(*mark);
  }

  void hide_a_release() {
    if (const auto mark = any_mark()) {
      saboteur_.hide_release(*mark, [&] { triagers_.back().start_release(*mark); });
      engineer_.start_rerun(*mark);
    }
  }

  // A command is frozen just after it has found its pieces. Meanwhile every recorder evicts, and a
  // colleague is at work.
  void race_eviction() {
    const uint64_t& look_ups = referee_.verdict.reached["steps were located"];
    if (random_.chance(0.3)) {
      with_a_mark(&Engineer::start_widening);
    } else {
      // All of a session that has ended may go, and presses have had little time to hold it.
      Room*& room = live_[random_.below(live_.size())];
      room->game->end(Phase::kExited);
      const FakeRoom& ended = *std::exchange(room, &open_room())->game;
      universe_.run_for(random_.up_to(2s));
      engineer_.start_marking(ended);
    }
    universe_.run_until([&, before = look_ups] { return look_ups > before; }, 100ms);
    engineer_.pause();
    flood();
    universe_.run_for(random_.up_to(200ms));
    engineer_.resume();
  }

  // The same for a repair, long enough for the target to report what it evicted.
  void race_repair() {
    const auto meanwhile = [this] {
      flood();
      universe_.run_for(1s + random_.up_to(1s));
    };
    if (const auto mark = any_mark()) saboteur_.interrupt_repair(*mark, meanwhile);
  }

  void flood() {
    if (!colleague_) colleague_.emplace(studio_, referee_);
    for (const auto& [address, options] : studio_.recorder_options) {
      for (uint64_t count = 2 + random_.below(5); count > 0; --count)
        colleague_->start_filling(address, options.budget_bytes / 6);
    }
    release_any();
    if (const auto mark = any_mark()) colleague_->start_rerun(*mark);
  }

  const os::Address& any_recorder() {
    const auto& recorders = studio_.recorder_options;
    return std::next(recorders.begin(), random_.below(recorders.size()))->first;
  }

  void fill(const os::Address& recorder) {
    if (studio_.shape.full_disks) engineer_.start_filling(recorder, studio_.shape.budget_bytes / 6);
  }

  std::optional<MarkId> any_mark() {
    const auto& promises = referee_.promises;
    if (promises.empty()) return std::nullopt;
    return std::next(promises.begin(), random_.below(promises.size()))->first;
  }

  void with_a_mark(void (Engineer::*start)(const MarkId&)) {
    if (const auto mark = any_mark()) (engineer_.*start)(*mark);
  }

  void calm_down() {
    log::info("CALM");
    saboteur_.end_faults();
    for (Studio::Worker& worker : studio_.workers) studio_.start(worker.node);
    for (auto waited = 0s; waited < kRepairTime; waited += 1s) {
      studio_.restart_failed();
      universe_.run_for(1s);
    }
  }

  void audit(int round) {
    log::info("AUDIT");
    referee_.on_scrubbed();
    Audit audit(studio_, referee_, engineer_);
    audit.check_rooms();
    audit_changes();
    audit.check_marks();
    // Unmarked history that rots or is rolled back is not copied again, so it survives one round.
    audit.check_history(round == 0 && !studio_.shape.full_disks && !pace_.full_bins);
    // After a move, a room gives the old addresses the time that a restart would take.
    audit.check_a_press(*live_.front(), round < pace_.rounds ? 1s : 4s);
    restore_some();
    referee_.check_budgets();
    referee_.check_histories();
  }

  sim::Universe universe_;
  sim::SeededRandom& random_ = universe_.random();
  const Pace pace_;
  Studio studio_;
  Referee referee_{studio_};
  Wiretap wiretap_{studio_, referee_};
  Engineer engineer_{studio_, referee_};
  std::optional<Engineer> colleague_;
  std::optional<Administrator> administrator_;
  std::deque<Triager> triagers_;  // The last `kTriagers` have good tokens.
  std::optional<MarkId> busy_mark_;
  Saboteur saboteur_{studio_, referee_};
  IndexSpoiler index_spoiler_{studio_};
  std::vector<Room*> live_;
};

Shape small_shape(sim::SeededRandom& random) {
  constexpr std::array kZones{0U, 0U, 2U, 3U};
  const bool full_disks = random.chance(0.85);
  return Shape{.recorder_machines = 5 + static_cast<unsigned>(random.below(3)),
               .doubled_machines = static_cast<unsigned>(random.below(2)),
               .zones = kZones[random.below(kZones.size())],
               .gateways = 1 + static_cast<unsigned>(random.below(3)),
               .rooms = 1 + static_cast<unsigned>(random.below(3)),
               .full_disks = full_disks,
               .budget_bytes = full_disks ? 1'000'000U : 10'000'000U,
               .mark_share = random.chance(0.2) ? 0.08 : 0.5};
}

}  // namespace

Verdict run_small_studio(uint64_t seed) {
  const auto shape = [seed](sim::SeededRandom& random) {
    Shape drawn = small_shape(random);
    if (seed % 2 == 1) drawn.small_fleet = 0;  // Registrars then meet every fault too.
    return drawn;
  };
  return Scenario(seed, shape, {.rounds = 2, .between_events = 1200ms}).run();
}

Verdict run_eviction_races(uint64_t seed) {
  const auto shape = [](sim::SeededRandom& random) {
    Shape full = small_shape(random);
    full.full_disks = true;
    full.budget_bytes = Shape().budget_bytes;
    return full;
  };
  return Scenario(seed, shape, {.rounds = 2, .between_events = 2500ms, .races = true}).run();
}

Verdict run_old_tombstones(uint64_t seed) {
  const auto shape = [](sim::SeededRandom& random) {
    Shape forgetful = small_shape(random);
    forgetful.tombstone_recency = 8s;
    return forgetful;
  };
  return Scenario(seed, shape, {.rounds = 2, .between_events = 1200ms}).run();
}

Verdict run_changes(uint64_t seed) {
  const auto shape = [seed](sim::SeededRandom& random) {
    Shape drawn = small_shape(random);
    drawn.recorder_machines = 3 + static_cast<unsigned>(random.below(10));
    if (random.chance(0.5)) drawn.ledger.bin_time = 10s + 1s * random.below(80);
    if (random.chance(0.5)) drawn.ledger.keeper_patience = 2s;
    if (random.chance(0.5)) drawn.ledger.recent_bytes = drawn.ledger.page_bytes = 2'000;
    if (seed % 2 == 1) drawn.small_fleet = 0;
    if (seed % 3 < 2) drawn.gateway_data = "/gateway";
    return drawn;
  };
  return Scenario(seed, shape, {.rounds = 2, .between_events = 300ms, .changes = true}).run();
}

Verdict run_full_bins(uint64_t seed) {
  const auto shape = [seed](sim::SeededRandom& random) {
    Shape drawn = small_shape(random);
    drawn.one_large_zone = drawn.zones > 0;
    drawn.full_disks = false;
    drawn.budget_bytes = Shape().budget_bytes;
    drawn.mark_share = random.chance(0.5) ? 0.8 : 0.5;
    if (seed % 2 == 1) drawn.small_fleet = 0;
    return drawn;
  };
  return Scenario(seed, shape, {.rounds = 2, .between_events = 1200ms, .full_bins = true}).run();
}

Verdict run_young_rooms(uint64_t seed) {
  const auto shape = [](sim::SeededRandom& random) {
    Shape drawn = small_shape(random);
    drawn.full_disks = random.chance(0.4);
    drawn.budget_bytes = drawn.full_disks ? 1'000'000U : 10'000'000U;
    drawn.machines_with_workers = drawn.recorder_machines - random.below(3);
    return drawn;
  };
  return Scenario(seed, shape, {.rounds = 2, .between_events = 600ms, .young_rooms = true}).run();
}

Verdict run_cold_stores(uint64_t seed) {
  const auto shape = [seed](sim::SeededRandom& random) {
    const std::vector<std::vector<unsigned>> stores{{2}, {2, 1}, {1}, {1, 1}, {2, 2}};
    Shape drawn = small_shape(random);
    drawn.cold_copies = stores[seed % stores.size()];
    drawn.cold_after = 1s + random.up_to(20s);
    drawn.calendars_agree = random.chance(0.8);
    if (seed % 2 == 1) drawn.small_fleet = 0;
    if (seed % 4 < 2) drawn.gateway_memory = {.marks = 0, .sessions = 0};
    return drawn;
  };
  const double timings_factor = seed % 3 == 0 ? 4 : 1;
  return Scenario(seed, shape,
                  {.rounds = 3, .between_events = 1200ms, .timings_factor = timings_factor})
      .run();
}

Verdict run_with_delegates(uint64_t seed) {
  const auto shape = [](sim::SeededRandom& random) {
    Shape drawn = small_shape(random);
    drawn.largest_without_delegates = 0;
    return drawn;
  };
  const bool changes = seed % 2 == 1;
  return Scenario(seed, shape,
                  {.rounds = 2, .between_events = changes ? 300ms : 1200ms, .changes = changes})
      .run();
}

Verdict run_spoiled_indexes(uint64_t seed) {
  const auto shape = [seed](sim::SeededRandom& random) {
    Shape drawn = small_shape(random);
    drawn.recorder_machines = 3 + static_cast<unsigned>(random.below(10));
    if (random.chance(0.5)) drawn.ledger.recent_bytes = drawn.ledger.page_bytes = 2'000;
    if (seed % 4 == 3) drawn.small_fleet = drawn.largest_without_delegates = 0;
    drawn.gateway_data = "/gateway";
    drawn.gateway_memory = {.marks = seed % 3,
                            .sessions = seed % 3,
                            .card_bytes = seed % 2 * 1'000'000,
                            .page_bytes = 0};
    return drawn;
  };
  const Pace pace{.rounds = 2, .between_events = 300ms, .changes = true, .spoils_indexes = true};
  return Scenario(seed, shape, pace).run();
}

Verdict run_varied_timers(uint64_t seed) {
  const auto shape = [seed](sim::SeededRandom& random) {
    Shape drawn = small_shape(random);
    drawn.recorder_machines = 3 + static_cast<unsigned>(random.below(10));
    drawn.ledger.tick = 100ms + random.up_to(10s);
    drawn.ledger.keeper_patience = 1s + random.up_to(20s);
    if (seed % 2 == 1) drawn.small_fleet = 0;
    return drawn;
  };
  const Pace pace{.rounds = 2,
                  .between_events = 300ms,
                  .changes = true,
                  .timings_factor = 8,
                  .waits_factor = 1.5};
  return Scenario(seed, shape, pace).run();
}

Verdict run_paging(uint64_t seed) {
  const Pace pace{.rounds = 2,
                  .between_events = seed % 4 == 1 ? 300ms : 1200ms,
                  .races = seed % 4 == 2,
                  .changes = seed % 4 == 1,
                  .full_bins = seed % 8 == 3,
                  .brief_rooms = true};
  const auto shape = [&](sim::SeededRandom& random) {
    Shape drawn = small_shape(random);
    drawn.paging = {.idle_bytes = random.chance(0.7) ? 0 : random.below(50'000),
                    .least_stay = random.chance(0.5) ? 0s : random.up_to(5s)};
    if (pace.races || pace.full_bins) {
      drawn.full_disks = pace.races;
      drawn.budget_bytes = Shape().budget_bytes;
    }
    if (pace.full_bins) drawn.mark_share = 0.5;
    if (seed % 8 == 7) {
      drawn.cold_copies = {2, 1};
      drawn.cold_after = 1s + random.up_to(20s);
    }
    if (pace.changes && random.chance(0.5)) drawn.ledger.bin_time = 10s + 1s * random.below(80);
    if (random.chance(0.3)) drawn.tombstone_recency = 8s;
    if (random.chance(0.5)) drawn.small_fleet = 0;
    return drawn;
  };
  return Scenario(seed, shape, pace).run();
}

Verdict run_large_studio(uint64_t seed) {
  const auto shape = [](sim::SeededRandom&) {
    return Shape{.recorder_machines = 1000,
                 .zones = 3,
                 .gateways = 3,
                 .rooms = 200,
                 .budget_bytes = 10'000'000};
  };
  return Scenario(seed, shape, {.rounds = 1, .between_events = 400ms}).run();
}

}  // namespace tickrec::simulation
