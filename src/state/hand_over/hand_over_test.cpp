#include "state/hand_over/hand_over.hpp"

#include <gmock/gmock.h>

#include "state/compare/comparison.hpp"
#include "state/types/zoo_fixture.hpp"

namespace tickrec::types {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr uint64_t kHandOverStep = 40;
constexpr uint64_t kLastStep = 80;

struct Recorded {
  Bytes world;
  MessageDigest messages{};
};

// The original's steps, from the hand-over on. A process can run only one build at a time.
const std::map<uint64_t, Recorded>& recording() {
  static const std::map<uint64_t, Recorded> steps = [] {
    std::map<uint64_t, Recorded> made;
    game::PrivateRoom room(zoo::library("original"));
    room.create(1, "");
    for (uint64_t number = 1; number <= kLastStep; ++number) {
      const MessageDigest messages = zoo::step(room.game(), number);
      if (number >= kHandOverStep) made[number] = {Bytes(room.world()), messages};
    }
    return made;
  }();
  return steps;
}

struct Outcome {
  std::vector<std::string> notes;
  std::vector<std::string> not_compared;
  std::map<uint64_t, std::vector<Difference>> values;  // Of the steps that have any.
  std::map<uint64_t, std::string> unsettled;
  bool stayed_alike = true;
  bool messages_differ = false;
  Bytes last_world;
};

std::vector<uint32_t> changed_pages(BytesView before, BytesView after) {
  std::vector<uint32_t> pages;
  for (uint64_t at = 0; at < after.size(); at += ingame::kPageBytes) {
    if (before.substr(at, ingame::kPageBytes) == after.substr(at, ingame::kPageBytes)) continue;
    pages.push_back(at / ingame::kPageBytes);
  }
  return pages;
}

Outcome run_patched(const std::string& variant) {
  Bytes original = recording().at(kHandOverStep).world;
  const HandOver hand_over(zoo::program("original"), zoo::program(variant));
  game::PrivateRoom room(zoo::library(variant));
  room.map(hand_over.world_bytes(original), original);
  Outcome outcome{.notes = hand_over.carry_out(original, room.game())};

  Comparison comparison({zoo::program("original"), original},
                        {zoo::program(variant), room.world()});
  for (uint64_t number = kHandOverStep + 1; number <= kLastStep; ++number) {
    const Recorded& recorded = recording().at(number);
    outcome.last_world = room.world();
    outcome.messages_differ |= zoo::step(room.game(), number) != recorded.messages;
    std::vector<uint32_t> pages = changed_pages(outcome.last_world, room.world());
    std::ranges::copy(changed_pages(original, recorded.world), std::back_inserter(pages));
    std::ranges::copy(recorded.world, original.begin());

    const Differences found = comparison.compare(whole_pages(pages));
    if (!found.values.empty()) outcome.values[number] = found.values;
    if (found.unsettled) outcome.unsettled[number] = *found.unsettled;
    outcome.stayed_alike = found.are_alike;
  }
  outcome.not_compared = comparison.not_compared();
  return outcome;
}

void expect_same_behaviour(const Outcome& outcome) {
  EXPECT_FALSE(outcome.messages_differ);
  EXPECT_THAT(outcome.unsettled, IsEmpty());
  for (const auto& [step, found] : outcome.values) {
    ADD_FAILURE() << fmt::format("step {}: {} is {}, not {}", step, found[0].path, found[0].patched,
                                 found[0].original);
  }
}

void expect_refusal(const std::string& variant, const std::string& words) {
  EXPECT_THAT([&] { run_patched(variant); }, ThrowsMessage<Error>(HasSubstr(words)));
}

TEST(HandOver, TheSameBuildDiffersInNothing) {
  const Outcome outcome = run_patched("original");
  expect_same_behaviour(outcome);
  EXPECT_TRUE(outcome.stayed_alike);
  EXPECT_THAT(outcome.notes, IsEmpty());
  EXPECT_THAT(outcome.not_compared, IsEmpty());
}

TEST(HandOver, MovingEveryFunctionChangesNothing) {
  const Outcome outcome = run_patched("unoptimised");
  expect_same_behaviour(outcome);
  EXPECT_TRUE(outcome.stayed_alike);
}

TEST(HandOver, AllocatingMoreChangesNoValue) { expect_same_behaviour(run_patched("temporaries")); }

TEST(HandOver, ANewGlobalIsConstructed) {
  const Outcome outcome = run_patched("new_global");
  EXPECT_THAT(outcome.not_compared, Contains(HasSubstr("zoo::visits (only in the patch)")));
  expect_same_behaviour(outcome);
  EXPECT_TRUE(outcome.stayed_alike);
}

TEST(HandOver, ADifferenceOfOneStepIsFound) {
  const Outcome outcome = run_patched("blip");
  ASSERT_EQ(outcome.values.size(), 1);
  ASSERT_EQ(outcome.values.at(60).size(), 1);
  const Difference& found = outcome.values.at(60)[0];
  EXPECT_EQ(found.path + " " + found.original + " " + found.patched, "ground[77777].kind 0 1");
}

TEST(HandOver, ATunedGlobalOrTableTakesEffect) {
  const auto paths = [](const std::vector<Difference>& found) {
    std::vector<std::string> all;
    std::ranges::transform(found, std::back_inserter(all), &Difference::path);
    return all;
  };
  EXPECT_THAT(paths(run_patched("tuned_global").values.at(kHandOverStep + 1)),
              testing::ElementsAre("zoo::meal_size", "animals[2].hunger"));
  const Outcome outcome = run_patched("tuned_table");
  ASSERT_FALSE(outcome.values.empty());
  EXPECT_THAT(outcome.values.begin()->second[0].path, HasSubstr("hunger"));
  EXPECT_THAT(outcome.notes, Contains(HasSubstr("kHungerRates has the patch's value")));
}

TEST(HandOver, AChangeInADerivedClassIsADifference) {
  const Difference first = run_patched("undescribed_change").values.at(kHandOverStep + 1).at(0);
  EXPECT_EQ(first.path + " " + first.original + " " + first.patched, "animals[0].habit.turns 0 1");
}

TEST(HandOver, FieldsAreAddedRemovedAndReorderedByName) {
  const Outcome outcome = run_patched("new_fields");
  expect_same_behaviour(outcome);
  EXPECT_THAT(outcome.notes, Contains("zoo::Animal::armour is new"));
  EXPECT_THAT(outcome.not_compared, Contains("zoo::Animal::unused (only in the original)"));

  const WorldView world(zoo::program("new_fields"), outcome.last_world);
  EXPECT_EQ(zoo::text_at(world, "animals[3].armour"), "5");
  EXPECT_THAT(zoo::text_at(world, "animals[3].nickname"), HasSubstr("a nickname too long"));
  EXPECT_EQ(zoo::text_at(world, "favourite_hunger"), "&animals[1].hunger");
  for (const char* cell : {"ground[99999]", "spare_cell", "last_cell", "gates[1]"}) {
    EXPECT_EQ(zoo::text_at(world, std::string(cell) + ".depth"), "9") << cell;
  }
}

TEST(HandOver, ANewFieldOfWhichNothingIsKnownStartsAtZero) {
  const Outcome outcome = run_patched("undescribed_field");
  EXPECT_THAT(outcome.notes,
              Contains(HasSubstr("zoo::Circling::radius is new, and starts as zero")));
  EXPECT_EQ(zoo::text_at({zoo::program("undescribed_field"), outcome.last_world},
                         "animals[0].habit.radius"),
            "0");
}

TEST(HandOver, AMapsElementsGainAField) { expect_same_behaviour(run_patched("field_in_map")); }

TEST(HandOver, AnUndescribedHolderOfAChangedTypeIsRebuiltToo) {
  expect_same_behaviour(run_patched("hidden_holder"));
}

TEST(HandOver, NumbersWidenAndEnumsKeepTheirNames) {
  expect_same_behaviour(run_patched("widened"));
}

TEST(HandOver, SavedStateGainsAField) {
  const std::string games = TICKREC_BUILD_DIR "/tests/games/";
  Bytes original;
  {
    game::PrivateRoom room(games + "saver_original.so");
    room.create(1, "");
    for (uint64_t number = 1; number <= 3; ++number) room.game().step(Step(number), "");
    original = room.world();
  }
  const Program before(read_file(games + "saver_original.so"));
  const Program after(read_file(games + "saver_new_field.so"));
  const HandOver hand_over(before, after);
  game::PrivateRoom room(games + "saver_new_field.so");
  room.map(hand_over.world_bytes(original), original);
  hand_over.carry_out(original, room.game());
  EXPECT_EQ(game::unpack_messages(room.game().step(Step(4), "").packed).at(0).data, "bcde");
  EXPECT_EQ(zoo::text_at({after, room.world()}, ""), "{bonus: 5, sum: 392, streak: 4}");
}

TEST(HandOver, WhatCannotBeCarriedOverIsRefusedByName) {
  expect_refusal("retyped_field", "from integer of 4 bytes to float");
  expect_refusal("retyped_global", "the global zoo::meals_served cannot be carried over");
  expect_refusal("narrowed", "unsigned integer of 4 bytes cannot hold");
  expect_refusal("renamed_function", "feeder points to zoo::feed(zoo::Animal&)");
  expect_refusal("new_capture", "lambda");
}

}  // namespace
}  // namespace tickrec::types
