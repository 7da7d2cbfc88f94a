// One Lua game, in which a function is defined in one way, and then again in another.
#include <gmock/gmock.h>

#include "base/files.hpp"
#include "game/loader/private_room.hpp"
#include "state/compare/comparison.hpp"

namespace tickrec::types {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

std::set<std::string> new_in(std::string_view original, std::string_view patched) {
  const std::string library = fmt::format("{}/tests/games/fable.so", TICKREC_BUILD_DIR);
  static const Program program(read_file(library));
  const auto script = [](std::string_view body) {
    return fmt::format("function feed(one, other, ...) {} end", body);
  };
  game::PrivateRoom room(library);
  room.create(1, script(original) + " function tire(hare) hare.tired = true farm.fed = 1 end");
  const Bytes before(room.world());
  Bytes actions;
  append_action(actions, {.data = script(patched)});
  room.game().step(Step(1), actions);
  Comparison comparison({program, before}, {program, room.world()}, {"lua.state", "lua.story"});
  return comparison.compare_copies({{0, before.size()}}).new_variables;
}

using Cases = std::vector<std::pair<std::string, std::string>>;

TEST(NewVariables, AKeyIsNewToATableThoughAnotherHasIt) {
  for (const auto& [original, patched] :
       Cases{{"", "one.tired = true"},
             {"other.tired = true", "other.tired = true one.tired = true"},
             {"if one.tired then return end", "one.tired = true"},
             {"local a = 1 other.tired = a", "local a = 1 if a then one = other end one.tired = a"},
             {"one.tired = nil", "one.tired = true"},
             {"", "one.tired = (one.tired or 0) + 1"},
             {"", "if one.tired then one.tired = one.tired + 1 else one.tired = 1 end"},
             {"", "rawset(one, 'tired', 1)"},
             {"", "local key = 'tired' one[key] = 1"},
             {"return {tired = 1}, {}", "return {tired = 1}, {tired = 1}"},
             {"for _, it in pairs(one) do it.tired = 1 end",
              "for _, it in pairs(other) do it.tired = 1 end"},
             {"return function() one.tired = 1 end", "return function() other.tired = 1 end"}})
    EXPECT_THAT(new_in(original, patched), ElementsAre("the Lua key tired")) << patched;
}

TEST(NewVariables, AKeyIsNewIfItIsComputedInANewWay) {
  for (const auto& [original, patched] :
       Cases{{"", "one[other] = 1"},
             {"", "one[...] = 1"},
             {"one['a' .. other] = 1", "one['b' .. other] = 1"},
             {"local key = other .. 'a' one[key] = 1", "local key = other .. 'b' one[key] = 1"},
             {"one[other and 'a' or 'c'] = 1", "one[other and 'b' or 'c'] = 1"},
             {"one[('%d'):format(other)] = 1", "one[('x%d'):format(other)] = 1"},
             {"for i = 1, 3 do one[i] = 0 end", "for i = 1, 4 do one[i] = 0 end"}})
    EXPECT_THAT(new_in(original, patched), ElementsAre(StartsWith("a Lua key that is computed")))
        << patched;
}

TEST(NewVariables, AKeyThatTheTableMustHaveOrIsGivenAlreadyIsNotNew) {
  for (const auto& [original, patched] :
       Cases{{"one.fed = 1", "if other then one.fed = 2 end"},
             {"local a = one.pen a.fed = 1", "local n, b = 0, one.pen b.fed = n"},
             {"one['a' .. other] = 1", "if one.pen then one['a' .. other] = 2 end"},
             {"one[other % 3].fed = 1", "one[other % 4].fed = 1"},
             {"return one.fed > 3", "one.fed = 0"},
             {"", "one.fed = math.max(0, one.fed - 1)"},
             {"", "one.fed = nil"},
             {"", "farm.fed = 0"}})
    EXPECT_THAT(new_in(original, patched), IsEmpty()) << patched;
}

}  // namespace
}  // namespace tickrec::types
