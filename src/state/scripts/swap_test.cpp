#include "state/scripts/swap.hpp"

#include <gmock/gmock.h>

#include <regex>

#include "base/files.hpp"
#include "game/loader/private_room.hpp"

namespace tickrec::scripts {
namespace {

using Reason = Obstacle::Reason;
using testing::ElementsAre;
using testing::HasSubstr;

// A script in which «old¦new» marks each edit.
class Room {
 public:
  explicit Room(const std::string& script, std::string_view game = "interpreter")
      : library_(fmt::format("{}/tests/games/{}.so", TICKREC_BUILD_DIR, game)),
        old_(version(script, "$1")),
        new_(version(script, "$2")) {
    room_.create(1, old_);
  }

  std::string step(std::string_view lua = "") {
    Bytes actions;
    if (!lua.empty()) append_action(actions, {.client = 1, .data = lua});
    const game::Outgoing sent = room_.game().step(Step(++number_), actions);
    return std::string(game::unpack_messages(sent.packed).at(0).data);
  }

  // What so many steps return.
  std::string play(int steps) {
    std::string results = step();
    while (--steps > 0) results += " " + step();
    return results;
  }

  Swap swap(bool afresh = false) {
    const types::Program program(read_file(library_));
    return swap_scripts({const_cast<char*>(world().data()), world().size()}, program,
                        {{"rules.lua", old_}}, {{"rules.lua", new_}}, afresh);
  }

  void reverse() { std::swap(old_, new_); }
  BytesView world() const { return room_.world(); }

 private:
  static std::string version(const std::string& script, const char* which) {
    return std::regex_replace(script, std::regex("«([^]*?)¦([^]*?)»"), which);
  }

  std::string library_, old_, new_;
  game::PrivateRoom room_{library_};
  uint64_t number_ = 0;
};

// The results of steps 3 to 5, or else the first obstacle.
std::string after_swap(const std::string& script, bool afresh = false) {
  Room room(script);
  room.play(2);
  const Swap swap = room.swap(afresh);
  if (!swap.obstacles.empty()) return swap.obstacles.front().clause;
  const std::string first = room.step("collectgarbage()");
  return first + " " + room.play(2);
}

std::vector<Reason> reasons_against(const std::string& script) {
  Room room(script);
  room.play(2);
  const Bytes before(room.world());
  std::vector<Reason> reasons;
  for (const Obstacle& obstacle : room.swap().obstacles) reasons.push_back(obstacle.reason);
  EXPECT_TRUE(reasons.empty() || room.world() == before) << script;
  return reasons;
}

TEST(SwapTest, StateOutlivesANewBody) {
  EXPECT_EQ(after_swap("local sum = 0 function on_step() sum = sum + «1¦10» return sum end"),
            "12 22 32");
}

TEST(SwapTest, AKeptFunctionGetsItsBodyAndStaysItself) {
  EXPECT_EQ(after_swap(R"(function angry() return «1¦2» end
    boss, speeds = {think = angry}, {[angry] = 5}
    function on_step() return boss.think == angry and boss.think() * speeds[angry] end)"),
            "10 10 10");
}

TEST(SwapTest, EachClosureKeepsItsOwnVariables) {
  EXPECT_EQ(after_swap(R"(local function make(a, b) return function() return «a .. b¦b .. a» end end
    local one, other = make("a", "b"), make("c", "d")
    function on_step() return one() .. other() .. make("e", "f")() end)"),
            "badcfe badcfe badcfe");
}

TEST(SwapTest, TwinsOnOneLineAreToldApart) {
  EXPECT_EQ(after_swap(R"(all = {function() return 1 end, function() return «1¦2» end}
    function on_step() return all[1]() .. all[2]() end)"),
            "12 12 12");
}

TEST(SwapTest, AFunctionMayUseMoreOuterLocals) {
  EXPECT_EQ(after_swap(R"(local count = 0
    local function bump() count = count + 1 end
    local function unused() return 100 end
    function report() return «0¦count + unused() + #tostring(count)» end
    kept = {report}
    function on_step() bump() return kept[1] == report and report() end)"),
            "104 105 106");
}

TEST(SwapTest, FunctionsAreAddedRenamedMovedAndRemoved) {
  EXPECT_EQ(after_swap(R"(Guest = {}
    «function last() return "" end¦»
    «¦function Guest.done() return "d" end»
    «¦local function down(n) return n > 0 and "x" .. down(n - 1) or "" end»
    function «drink¦sip»() return "s" end
    function on_step() return «""¦Guest.done() .. down(2) .. sip() .. tostring(drink) .. last()» end
    «¦function last() return "!" end»)"),
            "dxxsnil! dxxsnil! dxxsnil!");
}

TEST(SwapTest, ALocalThatNothingAssignsToCanBeTuned) {
  Room room(R"(local HIT, NAME = «5¦2 * 3.5», «"a"¦"a text that is too long for Lua to keep once"»
    local FOLDED <const> = «1¦2»
    function on_step() return HIT .. #NAME .. FOLDED end)");
  EXPECT_EQ(room.step(), "511");
  EXPECT_EQ(room.swap().notes.size(), 3);
  EXPECT_EQ(room.step("collectgarbage()"), "7.0442");
}

TEST(SwapTest, ANewVariableNeedsAfresh) {
  const std::string script = "«¦local n» function on_step() «¦n = (n or 0) + 1 return n» end";
  EXPECT_THAT(reasons_against(script), ElementsAre(Reason::kNewState));
  EXPECT_EQ(after_swap(script, true), "1 2 3");
}

TEST(SwapTest, ARenamedVariableDoesNotStartAfresh) {
  EXPECT_THAT(after_swap("local «hp¦health» = 9 function on_step() «hp¦health» = 1 end", true),
              HasSubstr("may be its new name"));
}

TEST(SwapTest, AFunctionOfTheLibraryMayGetALocalName) {
  EXPECT_EQ(after_swap(R"(«¦local rep, type = string.rep, type»
    function on_step(n) return «n¦rep(type(n):sub(1, 1), n)» end)"),
            "nnn nnnn nnnnn");
}

TEST(SwapTest, ACoroutineGoesOnInTheNewBody) {
  EXPECT_EQ(after_swap(R"(local bonus = 100
    local function wait(value) coroutine.yield(value) end
    local function count()
      for i = 1, 9 do
        «¦tostring(i, i, i, i, i, i, i, i)»
        wait(«i¦i + bonus»)
        wait(«-i¦-2 * i»)
      end
    end
    on_step = coroutine.wrap(count))"),
            "102 -4 103");
}

TEST(SwapTest, ASwappedWorldCanBeSwappedAgain) {
  Room room(R"(«¦local function more() return 10 end»
    local sum = 0
    function total() return sum end
    function on_step() sum = sum + «1¦more()» return total() end)");
  room.swap();
  EXPECT_EQ(room.step(), "10");
  room.reverse();
  room.swap();
  EXPECT_EQ(room.step("collectgarbage()"), "11");
}

TEST(SwapTest, AnErrorHasItsNewLine) {
  EXPECT_THAT(after_swap("«¦\n\n»function on_step() error('no') end"), HasSubstr("rules:3: no"));
}

TEST(SwapTest, WhatLoadingDoesIsNotSwapped) {
  for (const char* script :
       {"RULES = {rent = «20¦25»} function on_step() end", "PRICE = «20¦25» function on_step() end",
        "local stuck = «true¦false» function on_step() stuck = true end",
        "local SIZE = «2¦3» list = {SIZE} function on_step() return SIZE end",
        "function a() end function b() end GAITS = {«a¦b»} function on_step() end",
        "«¦function extra() end» kept = extra function on_step() return x end",
        "if x then return end «¦function extra() end» function on_step() return x end",
        "«¦function extra() end» function on_step() extra = 1 end",
        "«function extra() end¦» function on_step() extra = 1 end",
        "T = {[0.5] = 1} «¦function T.extra() end» function on_step() return T end"})
    EXPECT_THAT(reasons_against(script), ElementsAre(Reason::kTopLevel)) << script;
}

TEST(SwapTest, AVariableThatIsGoneIsNotMadeUp) {
  for (const char* script :
       {"local function make(a) return function() return «1¦a» end end on_step = make(5)",
        "local list = {} function on_step() return «1¦list» end",
        "local n = 0 function start() n = 5 end start() start = nil "
        "function on_step() return «1¦n» end"})
    EXPECT_THAT(reasons_against(script), ElementsAre(Reason::kLostVariable)) << script;
}

TEST(SwapTest, AKeptFunctionNeedsASureCounterpart) {
  for (const char* script :
       {"local function «old¦new»() end function on_step() kept = kept or «old¦new» end",
        "function later(f) kept = f end function on_step() "
        "«¦later(function() return 3 end)» later(function() return «1¦2» end) end"})
    EXPECT_THAT(reasons_against(script), ElementsAre(Reason::kRemovedFunction)) << script;
}

TEST(SwapTest, AWaitingCallNeedsASureCounterpart) {
  for (const char* body :
       {"«¦local more = 1» wait() wait() wait()", "«¦wait()» wait() wait() wait()",
        "wait() print(«10¦20», wait())", "wait() «wait¦print»()", "for i = 1, «7¦8» do wait() end",
        "for _ in «pairs¦ipairs»({1, 2, 3}) do wait() end",
        "«wait(1) wait(2)¦wait(3)» x = 1 wait(4) «¦wait(5)»",
        "wait() if «x¦not x» then wait(1) y = «1¦2» else wait(1) y = «2¦1» end",
        "local «a, b¦b, a» = 1, 2 wait() wait() return «a¦b»"}) {
    const std::string script =
        fmt::format("wait = coroutine.yield on_step = coroutine.wrap(function() {} end)", body);
    EXPECT_THAT(reasons_against(script), ElementsAre(Reason::kSuspendedCall)) << body;
  }
}

TEST(SwapTest, AKeyCannotGrow) {
  EXPECT_THAT(reasons_against("function f() return «1¦x» end keys = {[f] = 1} on_step = f"),
              ElementsAre(Reason::kMemory));
}

TEST(SwapTest, AScriptThatDoesNotCompileIsNamed) {
  EXPECT_THAT(reasons_against("function on_step() «end¦»"), ElementsAre(Reason::kDoesNotCompile));
}

TEST(SwapTest, CodeThatTheGameHasLoadedInAnotherFormIsNotMissed) {
  EXPECT_THAT(reasons_against(R"(function on_step() return «1¦2» end
    load("function other() return 3 end", "=rules")())"),
              ElementsAre(Reason::kNotAScript));
}

class SwapInAnyHeapTest : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(, SwapInAnyHeapTest, testing::Values("interpreter", "interpreter_fixed"));

TEST_P(SwapInAnyHeapTest, TheGameGetsTheAddressesThatItWouldHaveGot) {
  // Large enough for each of the collector's cycles to take several of its steps.
  const std::string script = R"(collectgarbage("incremental", 110, 20)
    kept = {}
    for i = 1, 20000 do kept[i] = {} end
    function on_step(n)
      for i = 1, 20 do kept[(n * 20 + i) % 20000 + 1] = {} end
      «¦if n < 0 then local a, b = "more", 0.5 return function() return a .. b .. "texts" end end»
      return n < 0 and «"an old text"¦"a new one"» or tostring({})
    end)";
  const std::string unswapped = Room(script, GetParam()).play(1500);
  for (int steps = 500; steps < 700; steps += 20) {
    Room room(script, GetParam());
    const std::string before = room.play(steps);
    ASSERT_THAT(room.swap().obstacles, testing::IsEmpty());
    EXPECT_TRUE(before + " " + room.play(1500 - steps) == unswapped) << steps;
  }
}

// A freed block is all zeros, so whatever the collector loses gives another result.
TEST_P(SwapInAnyHeapTest, TheCollectorLosesNothingInAnyPhase) {
  const std::string script = R"(local kept, box = {}, {"kept"}
    for i = 1, 300 do kept[i] = {} end
    function other() return box end
    local TEXT = «"old"¦"g7"»
    «¦function added() return TEXT .. "g8" .. box[1] end»
    function on_step(n)
      for i = 1, 10 do kept[n % 300 + 1] = {"g" .. i} end
      return «TEXT¦added() .. "g9" .. #box»
    end)";
  for (const char* mode : {"'incremental', 100, 4, 8", "'generational', 5"}) {
    for (int steps = 1; steps < 80; ++steps) {
      Room room(script, GetParam());
      room.step(fmt::format("collectgarbage({})", mode));
      room.play(steps);
      ASSERT_THAT(room.swap().obstacles, testing::IsEmpty());
      for (int later = 0; later < 300; ++later)
        ASSERT_EQ(room.step(), "g7g8keptg91") << mode << " after " << steps;
      EXPECT_EQ(room.step("function on_step() return 'close' end"), "close");
    }
  }
}

}  // namespace
}  // namespace tickrec::scripts
