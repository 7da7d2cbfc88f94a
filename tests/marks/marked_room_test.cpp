// A live room whose steps escape from their marks, or lose them, has the hashes of one that has
// none.
#include <gmock/gmock.h>

#include "game/loader/marked_code.hpp"
#include "game/loader/private_room.hpp"
#include "sdk/capture/page_hash.hpp"
#include "sdk/room/mark_allowance.hpp"
#include "tickrec/room.hpp"

namespace tickrec {
namespace {

using Ways = std::vector<std::string>;

const std::string kScribbler = TICKREC_BUILD_DIR "/tests/marks/scribbler.so";
const std::string kSettler = TICKREC_BUILD_DIR "/tests/marks/settler.so";
const std::string kGang = TICKREC_BUILD_DIR "/tests/marks/gang.so";
const std::string kBrawl = TICKREC_BUILD_DIR "/games/brawl/brawl.so";

std::vector<uint64_t> hashes_from_scratch(const std::string& library, const Ways& ways,
                                          room::MarkAllowance* allowance = nullptr) {
  game::PrivateRoom room(library, allowance ? game::Marks::kIfPossible : game::Marks::kNone);
  room.create(0, "");
  std::vector<uint64_t> hashes{static_cast<uint64_t>(capture::hash_from_scratch(room.world()))};
  for (const std::string& way : ways) {
    Bytes packed;
    append_action(packed, {.kind = TICKREC_ACTION_INPUT, .client = 1, .data = way});
    if (allowance) allowance->begin_step(room::MarkAllowance::kMost);  // With nothing to spare.
    room.game().step(Step(hashes.size()), packed);
    if (allowance) allowance->end_step();
    hashes.push_back(static_cast<uint64_t>(capture::hash_from_scratch(room.world())));
  }
  return hashes;
}

// Returns whether the room still has marks at the end.
bool expect_true_hashes(const Ways& ways, const std::string& library = kScribbler) {
  const std::vector<uint64_t> truth = hashes_from_scratch(library, ways);
  std::vector<uint64_t> hashes;
  Room room({.game = library,
             .recording = TICKREC_HASH_ONLY,
             .unpaced = true,
             .on_hash = [&](uint64_t, std::optional<uint64_t> hash) {
               hashes.push_back(hash.value_or(0));
             }});
  for (const std::string& way : ways) {
    room.add(TICKREC_ACTION_INPUT, 1, 0, way);
    room.step();
  }
  EXPECT_EQ(hashes, truth);
  return game::MarkedCode::resume();
}

TEST(MarkedRoom, MarksComeBackAfterAStepHasEscaped) {
  EXPECT_TRUE(expect_true_hashes({"memset", "flood", "straddle", "leftovers", "flood_of_calls",
                                  "leftovers", "sscanf", "repeated", "flood", "switch"}));
}

TEST(MarkedRoom, GoesOnWithoutMarksAfterAnUnknownImport) {
  Ways ways{"memset", "unknown_import"};
  ways.resize(60, "straddle");
  EXPECT_FALSE(expect_true_hashes(ways));
}

TEST(MarkedRoom, HashesStepsThatMarksCanNeverFollow) { expect_true_hashes(Ways(60, "own_fibre")); }

// Its steps are long and its world grows, so a working set stands in for its marks.
TEST(MarkedRoom, HashesARealGame) { expect_true_hashes(Ways(200, "fire"), kBrawl); }

// With no idle time, a step that escaped from its marks would lose its hash.
TEST(MarkedRoom, HashesEachStepThatGrowsAndFillsItsWorld) {
  std::vector<std::optional<uint64_t>> hashes;
  Room room({.game = kSettler,
             .recording = TICKREC_HASH_ONLY,
             .on_hash = [&](uint64_t, std::optional<uint64_t> hash) { hashes.push_back(hash); }});
  for (int count = 0; count < 20; ++count) {
    room.add(TICKREC_ACTION_INPUT, 1, 0, "");
    room.step();
    room.step();
  }
  room.step();
  const std::span world(reinterpret_cast<const char*>(game::kWorldAddress),
                        game::Game::world_bytes_now());
  EXPECT_EQ(std::ranges::count(hashes, std::optional<uint64_t>()), 0);
  EXPECT_EQ(hashes.back(), static_cast<uint64_t>(capture::hash_from_scratch(world)));
}

// Each step escapes at whatever instruction the timer finds it.
TEST(MarkAllowance, AnEscapeAtAnyInstructionChangesNothing) {
  room::MarkAllowance allowance;
  Ways floods;
  for (int count = 0; count < 10; ++count) floods.insert(floods.end(), {"flood", "flood_of_calls"});
  EXPECT_EQ(hashes_from_scratch(kScribbler, floods, &allowance),
            hashes_from_scratch(kScribbler, floods));
  EXPECT_EQ(allowance.escapes(), floods.size());

  const Ways inputs(200, "fire");
  EXPECT_EQ(hashes_from_scratch(kBrawl, inputs, &allowance), hashes_from_scratch(kBrawl, inputs));
}

TEST(MarkAllowance, AStepThatFillsFarMoreThanCanBeHashedEscapes) {
  room::MarkAllowance allowance;
  const Ways ways(3, "continent");
  EXPECT_EQ(hashes_from_scratch(kSettler, ways, &allowance), hashes_from_scratch(kSettler, ways));
  EXPECT_EQ(allowance.escapes(), ways.size());
}

class MarkAllowanceWithJobs : public testing::Test {
 protected:
  MarkAllowanceWithJobs() { setenv("TICKREC_JOB_THREADS", "4", 1); }
  ~MarkAllowanceWithJobs() override { unsetenv("TICKREC_JOB_THREADS"); }

  room::MarkAllowance allowance_;
};

// The game fails if any job is left with its marks.
TEST_F(MarkAllowanceWithJobs, EveryJobEscapesInTheMiddleOfItsLoop) {
  hashes_from_scratch(kGang, Ways(20, "stores"), &allowance_);
  EXPECT_EQ(allowance_.escapes(), 20);
}

TEST_F(MarkAllowanceWithJobs, AJobEscapesThoughTheTickThreadOnlyWaitsForIt) {
  hashes_from_scratch(kGang, Ways(5, "one"), &allowance_);
  EXPECT_EQ(allowance_.escapes(), 5);
}

TEST_F(MarkAllowanceWithJobs, AnEscapeAtAnyInstructionOfAnyThreadChangesNothing) {
  const Ways ways(200, "calls");
  EXPECT_EQ(hashes_from_scratch(kGang, ways, &allowance_), hashes_from_scratch(kGang, ways));
  EXPECT_GT(allowance_.escapes(), 0);
}

}  // namespace
}  // namespace tickrec
