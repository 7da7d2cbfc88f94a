// Two runs of one game, of which the second allocates elsewhere and then changes one thing.
#include "state/compare/comparison.hpp"

#include <gmock/gmock.h>

#include "base/error.hpp"
#include "base/files.hpp"
#include "game/loader/private_room.hpp"
#include "state/types/value.hpp"

namespace tickrec::types {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;
using testing::ThrowsMessage;

constexpr uint64_t kChangeStep = 40;
constexpr uint64_t kLineBytes = 64;

std::string library(std::string_view game) {
  return fmt::format("{}/tests/games/{}.so", TICKREC_BUILD_DIR, game);
}

const Program& program(const std::string& game) {
  static std::map<std::string, Program> programs;
  if (!programs.contains(game)) programs.emplace(game, read_file(library(game)));
  return programs.at(game);
}

struct Play {
  std::string change;  // The action of kChangeStep.
  bool clutters = false;
  std::string config;
};

// The world at every step, from step 0.
std::vector<Bytes> worlds_of(const std::string& game, const Play& play) {
  game::PrivateRoom room(library(game));
  room.create(1, play.config);
  std::vector<Bytes> worlds{Bytes(room.world())};
  for (uint64_t number = 1; number <= kChangeStep; ++number) {
    Bytes actions;
    if (play.clutters && number % 3 == 0) append_action(actions, {.data = "clutter"});
    if (number == kChangeStep) append_action(actions, {.data = play.change});
    room.game().step(Step(number), actions);
    worlds.emplace_back(room.world());
  }
  return worlds;
}

void advance(Bytes& world, const Bytes& next, Changes& changes) {
  for (uint64_t at = 0; at < world.size(); at += kLineBytes) {
    if (world.compare(at, kLineBytes, next, at, kLineBytes) != 0)
      changes.push_back({at, at + kLineBytes});
  }
  std::ranges::copy(next, world.begin());
}

struct Outcome {
  uint64_t step;
  Differences found;
  std::vector<std::string> redefined;
};

// At the first step that is not equal, or the last. Only the lines that change are compared.
Outcome compare(const std::string& game, const Play& play,
                const std::vector<std::string>& ignored = {}) {
  static std::map<std::string, std::vector<Bytes>> plain;
  if (!plain.contains(game)) plain[game] = worlds_of(game, {});
  const std::vector<Bytes>& originals = plain[game];
  const std::vector<Bytes> others = worlds_of(game, play);
  Bytes original = originals[0];
  Bytes other = others[0];
  Comparison comparison({program(game), original}, {program(game), other}, {ignored});
  Outcome outcome{0, comparison.compare()};
  outcome.redefined = outcome.found.redefined;
  while (outcome.found.values.empty() && !outcome.found.unsettled && outcome.step < kChangeStep) {
    Changes changes;
    advance(original, originals[++outcome.step], changes);
    advance(other, others[outcome.step], changes);
    outcome.found = comparison.compare(changes);
  }
  return outcome;
}

std::string summary(const Outcome& outcome) {
  if (outcome.found.values.empty() && !outcome.found.unsettled) return "equal";
  const std::string when =
      outcome.step == kChangeStep ? "" : fmt::format("at step {}: ", outcome.step);
  if (outcome.found.values.empty()) return when + "unsettled: " + *outcome.found.unsettled;
  const Difference& first = outcome.found.values.front();
  return fmt::format("{}{}: {} -> {}", when, first.path, first.original, first.patched);
}

using Cases = std::vector<std::pair<std::string, std::string>>;

void expect_each_is_found(const std::string& game, const Cases& cases) {
  for (const bool clutters : {false, true}) {
    const Outcome unchanged = compare(game, {"", clutters});
    EXPECT_EQ(summary(unchanged), "equal");
    EXPECT_EQ(unchanged.found.are_alike, !clutters);
    for (const auto& [change, start] : cases)
      EXPECT_THAT(summary(compare(game, {change, clutters})), StartsWith(start))
          << change << ", " << clutters;
  }
}

TEST(Comparison, FindsEachChangeToUndescribedCpp) {
  expect_each_is_found("estate", {{"global", "g_harvests: 0 -> 1"},
                                  {"static", "visits::count: 0 -> 1"},
                                  {"global map", "g_ledger[0].second[0]: "},
                                  {"enum", "season: kSummer -> kAutumn"},
                                  {"bit-field", "flags.debt: -3 -> -4"},
                                  {"random", "dice._M_p: 40 -> 41"},
                                  {"string", R"(motto: "sow" -> "Sow")"},
                                  {"derived", "staff[0].beds[2]: 0 -> 1"},
                                  {"second base", "courier.horses[1]: 2 -> 3"},
                                  {"class", "staff[0]: a Gardener<"},
                                  {"shared", "lease.rent: "},
                                  {"weak", "lease.predecessor: &former_lease -> null"},
                                  {"intrusive", "guests.previous.link.previous.luggage: 0 -> 1"},
                                  {"pool", "flock.next.wool: 2 -> 3"},
                                  {"deque", "post[1]: "},
                                  {"list", "errands[0]: "},
                                  {"forward list", "graves[0]: 1 -> 2"},
                                  {"hash table", "stores["},
                                  {"queue", "bills.c: 0 elements -> 1 element"},
                                  {"bits", "gates: "},
                                  {"optional", "heir: 1 -> 2"},
                                  {"variant", "weather: a basic_string"},
                                  {"alternative", R"(weather: "sun" -> "rain")"},
                                  {"tuple", "corner._1: 2 -> 3"},
                                  {"small capture", "chores[0].count: 0 -> 1"},
                                  {"large capture", "chores[1].list[0]: 7 -> 8"},
                                  {"twin", "favourite: &fields[2] -> &fields[3]"},
                                  {"array", "cellar[40]: 0 -> 1"},
                                  {"large", "acres[9000]: 0 -> 1"},
                                  {"any", "attic._M_storage"},
                                  {"resource", "kitchen[1]: 2 -> 3"}});
}

TEST(Comparison, FindsEachChangeToUndescribedC) {
  expect_each_is_found("quarry", {{"larger struct", "things.thing.next.axles[8]: 0 -> 1"},
                                  {"function", "things.thing.think: &roll -> &rest"},
                                  {"array", "charges[17].fuse: 0 -> 1"},
                                  {"flexible array", "shaft.depths[25]: 0 -> 1"},
                                  {"pool", "lit.speed: 0 -> 2.5"},
                                  {"void", "secret[12]: 0 -> 1"},
                                  {"text", "foreman[4]: 116 -> 115"},
                                  {"chars", R"(sign: "danger" -> "safe)"},
                                  {"after chars", "unsettled: sign[12]"},
                                  {"union", "order[0]: 0 -> 1"},
                                  {"bytes", "rock[40][3]: 0 -> 1"},
                                  {"in arena", "in_arena.fuse: 0 -> 1"},
                                  {"rest of arena", "unsettled: "}});
}

TEST(Comparison, FindsEachChangeToALuaState) {
  expect_each_is_found("fable",
                       {{"state.now = 1", "lua.state.now: 40 -> 1"},
                        {"state.now = 40.0", "unsettled: lua.state.now"},
                        {"state.leader.name = 'wolf'", R"(lua.state.leader.name: "fox" -> "wolf")"},
                        {"state.leader.hungry = true", "lua.state.leader.hungry: nil -> true"},
                        {"state.leader.think = nil", "lua.state.leader.think: function at"},
                        {"state[2.5] = false", "lua.state.(key): true -> false"},
                        {"state.seen[state.animals[1]] = 0", "lua.state.seen.(key): 33 -> 0"},
                        {"setmetatable(state, {})", "lua.state.(metatable): nil -> table"},
                        {"state.chosen = state.twins[2]", "lua.state.twins["},
                        {"state.leader.think = flee", "lua.state.leader.think: function at"},
                        {"tally(2)", "lua.tally.count: 0 -> 2"},
                        {"story(5)", "lua.story.1.(stack)[0].page: 39 -> 44"},
                        {"PRICES.pear = 5", "lua.PRICES.pear: 4 -> 5"},
                        {"ring(bell)", "lua.bell[0]: 0 -> 1"},
                        {"collectgarbage()", "equal"}});
}

TEST(Comparison, AScriptsConstantsAndCodeAreNoState) {
  const Outcome unused =
      compare("fable", {.config = "PRICES.pear = 9 function flee() return 1 end SPARE = {}"});
  EXPECT_EQ(summary(unused), "equal");
  EXPECT_THAT(unused.redefined,
              testing::UnorderedElementsAre("lua.PRICES.pear", "lua.flee", "lua.SPARE"));

  const Outcome used = compare("fable", {.config = "PRICES.apple = 9"});
  EXPECT_EQ(summary(used), "at step 31: lua.state.takings: 3 -> 9");
  EXPECT_FALSE(used.found.since_first_step);
}

TEST(Comparison, AnotherSeedOfLuasCountsOnlyOnceItIsUsed) {
  EXPECT_EQ(summary(compare("fable", {.config = "math.randomseed(7)"})), "equal");
  EXPECT_THAT(
      summary(compare("fable", {.change = "math.random()", .config = "math.randomseed(7)"})),
      HasSubstr("seeded differently"));
  EXPECT_THAT(summary(compare("fable", {"math.random()"})), StartsWith("lua.math.random"));
}

TEST(Comparison, WhatAScriptSetsUpInItsStateHasDifferedFromTheStart) {
  const Outcome outcome = compare("fable", {.config = "state.limits.most = 20"});
  EXPECT_EQ(summary(outcome), "at step 1: lua.state.limits.most: 8 -> 20");
  EXPECT_TRUE(outcome.found.since_first_step);
}

TEST(Comparison, AnIgnoredPathHidesOnlyWhatIsUnderIt) {
  const auto with = [](const std::string& game, const std::string& change,
                       const std::string& path) {
    return summary(compare(game, {change, true}, {path}));
  };
  EXPECT_EQ(with("estate", "derived", "staff[].beds"), "equal");
  EXPECT_EQ(with("estate", "global", "g_harvests"), "equal");
  EXPECT_EQ(with("estate", "large", "acres[9000]"), "equal");
  EXPECT_EQ(with("fable", "state.leader.name = 'wolf'", "lua.state.leader"), "equal");
  EXPECT_THAT(with("estate", "large", "acres[8999]"), StartsWith("acres[9000]"));
  EXPECT_THAT(with("estate", "derived", "staff[].wage"), StartsWith("staff[0].beds"));
  EXPECT_THAT([&] { with("estate", "", "staff[].wages"); },
              ThrowsMessage<Error>(HasSubstr("wage, ")));
}

std::string text_at(const std::string& game, std::string_view path) {
  static std::map<std::string, Bytes> worlds;
  if (!worlds.contains(game)) worlds[game] = worlds_of(game, {}).back();
  const std::optional<Value> value = Value::root({program(game), worlds[game]}).find(path);
  return value ? value->text() : "absent";
}

TEST(UndescribedValues, AreReadByPath) {
  EXPECT_EQ(text_at("estate", "g_harvests"), "0");
  EXPECT_EQ(text_at("estate", "kPrices"), "[3, 4, 5]");
  EXPECT_EQ(text_at("estate", "flags"), "{is_open: 0, debt: -3}");
  EXPECT_EQ(text_at("estate", "staff[0]"), "{wage: 1, beds: [0, 0, 0]}");
  EXPECT_EQ(text_at("estate", "staff[0].horses"), "absent");
  EXPECT_EQ(text_at("estate", "courier"), "{wage: 1, miles: 0, horses: [1, 2]}");
  EXPECT_EQ(text_at("estate", "favourite"), "&fields[2]");
  EXPECT_EQ(text_at("estate", "favourite.wool"), "0");
  EXPECT_EQ(text_at("estate", "flock.next.next.wool"), "1");
  EXPECT_EQ(text_at("estate", "weather"), "\"sun\"");
  EXPECT_EQ(text_at("estate", "gates[70]"), "false");
  EXPECT_EQ(text_at("quarry", "things.load"), "1");
  EXPECT_EQ(text_at("quarry", "charges[3]"), "{speed: 2, fuse: 0}");
  EXPECT_EQ(text_at("quarry", "order.tons"), "0");
  EXPECT_EQ(text_at("quarry", "foreman"), "\"flint\"");
  EXPECT_EQ(text_at("fable", "lua.state.animals[1].id"), "33");
  EXPECT_EQ(text_at("fable", "lua.PRICES"), "{apple: 3, pear: 4}");
  EXPECT_EQ(text_at("fable", "lua.state.nothing"), "absent");
  for (const char* game : {"estate", "quarry", "fable"})
    EXPECT_THAT(text_at(game, ""), EndsWith("}")) << game;
}

}  // namespace
}  // namespace tickrec::types
