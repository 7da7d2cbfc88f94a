// The game writes exactly what its definition says: a lighter one would flatter every figure.
#include <gmock/gmock.h>

#include <set>

#include "game/loader/private_room.hpp"
#include "synthetic/rules.hpp"

namespace tickrec::synthetic {
namespace {

using Records = std::vector<Bytes>;

constexpr uint64_t kRecords = 3000;

class Game : public testing::Test {
 protected:
  Records create(uint64_t seed, Config config) {
    config.records = kRecords;
    room_.create(seed, {reinterpret_cast<const char*>(&config), sizeof config});
    step_ = Step(0);
    return records();
  }

  Records step(std::vector<Action> actions = {}) {
    Bytes packed;
    for (const Action& action : actions) append_action(packed, action);
    room_.game().step(++step_, packed);
    return records();
  }

  // The first half of every 64 bytes of the world that look like a record.
  Records records() {
    const BytesView world = room_.world();
    const Bytes zeros(kRecordBytes / 2, '\0');
    Records found;
    for (size_t at = 0; at < world.size(); at += kRecordBytes) {
      const BytesView head = world.substr(at, kRecordBytes / 2);
      const bool random = std::ranges::count(head, '\0') < 6;
      if (random && world.substr(at + zeros.size(), zeros.size()) == zeros)
        found.emplace_back(head);
    }
    EXPECT_EQ(found.size(), kRecords);
    return found;
  }

  static std::set<size_t> changed(const Records& before, const Records& after) {
    std::set<size_t> places;
    for (size_t i = 0; i < before.size(); ++i) {
      if (before[i] != after.at(i)) places.insert(i);
    }
    return places;
  }

  static std::set<size_t> range(size_t first, size_t end) {
    std::set<size_t> places;
    while (first < end) places.insert(first++ % kRecords);
    return places;
  }

  game::PrivateRoom room_{TICKREC_BUILD_DIR "/games/synthetic/synthetic.so"};
  Step step_;
};

TEST_F(Game, RoomsOnOneMapDifferOnlyInTheirLeadingPart) {
  const Records first = create(1, {.unique_records = 300});
  EXPECT_EQ(changed(first, create(2, {.unique_records = 300})), range(0, 300));
  EXPECT_EQ(changed(first, create(1, {.unique_records = 300, .first_map = 1})),
            range(300, kRecords));
  EXPECT_EQ(changed(first, create(1, {.unique_records = 300, .map_set = 1})), range(300, kRecords));
}

TEST_F(Game, ClusteredWritesStayInTheFirstTwentieth) {
  Records before = create(1, {.dirty_records = 100});
  for (int i = 0; i < 20; ++i) {
    const Records after = step();
    const std::set<size_t> written = changed(std::exchange(before, after), after);
    EXPECT_EQ(written.size(), 100);
    EXPECT_LT(*written.rbegin(), kRecords / 20);
  }
}

TEST_F(Game, ASweepGoesOnWhereItStoppedAndWraps) {
  create(1, {.dirty_records = 2000, .pattern = Pattern::kSweep});
  const Records first = step();
  EXPECT_EQ(changed(first, step()), range(2000, 4000));
}

TEST_F(Game, ScatteredWritesReachTheWholeWorld) {
  const Records before = create(1, {.dirty_records = 100, .pattern = Pattern::kScattered});
  const std::set<size_t> written = changed(before, step());
  EXPECT_GT(written.size(), 90);
  EXPECT_GT(*written.rbegin() - *written.begin(), kRecords * 9 / 10);
}

TEST_F(Game, ARoundRefillsTheWorldOverThirtySteps) {
  Records before = create(1, {.unique_records = kRecords, .round_steps = 40});
  for (size_t number = 1; number < 80; ++number) {
    const Records after = step();
    const size_t slice = number - 40;
    EXPECT_EQ(changed(std::exchange(before, after), after),
              slice < 30 ? range(slice * 100, slice * 100 + 100) : range(0, 0));
  }
}

TEST_F(Game, TheOrderOfActionsAndTheWorkAffectEveryLaterWrite) {
  const Action one{.client = 1, .data = "left"};
  const Action two{.client = 2, .data = "fire"};
  const auto play = [&](std::vector<Action> actions, uint64_t operations) {
    create(1, {.work_operations = operations, .dirty_records = 10, .pattern = Pattern::kSweep});
    step(std::move(actions));
    return step();
  };
  const Records usual = play({one, two}, 5);
  EXPECT_EQ(changed(usual, play({one, two}, 5)), range(0, 0));
  EXPECT_EQ(changed(usual, play({two, one}, 5)), range(0, 20));
  EXPECT_EQ(changed(usual, play({one, two}, 6)), range(0, 20));
}

}  // namespace
}  // namespace tickrec::synthetic
