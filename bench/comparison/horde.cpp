// A heavy room of 20,000 monsters on a 30 MB map. With the config "lua" they are Lua's tables. Any
// action makes it allocate elsewhere, as a patch does that adds a temporary.
#include <lua5.4/lua.hpp>
#include <random>

#include "tickrec/game.hpp"

namespace {

constexpr int kMonsters = 20'000;
constexpr int kMovesInAStep = 2000;
constexpr int kBirthsInAStep = 20;

constexpr const char* kScript = R"(
monsters = {}
local dice = 1
local function roll() dice = dice * 48271 % 2147483647 return dice % 20000 + 1 end
local function born(id) return {id = id, x = 0, y = 0, health = 100, path = {1, 2, 3}} end
for id = 1, 20000 do monsters[id] = born(id) end
function step()
  for _ = 1, 2000 do local one = monsters[roll()] one.x = one.x + 1 end
  for _ = 1, 20 do local id = roll() monsters[id] = born(id) end
end
)";

struct Monster {
  virtual ~Monster() = default;
  float x = 0, y = 0;
  std::vector<int> path{1, 2, 3};
  const uint64_t* lair = nullptr;
};

struct Wolf final : Monster {
  std::array<int, 24> moods{};
};

}  // namespace

struct Horde {
  static uint64_t heap_bytes(std::string_view) { return 48 << 20; }

  Horde(uint64_t, std::string_view config) {
    if (config == "lua") {
      lua = luaL_newstate();
      run(kScript);
      return;
    }
    for (int i = 0; i < kMonsters; ++i) monsters.push_back(born());
  }

  std::unique_ptr<Monster> born() {
    auto wolf = std::make_unique<Wolf>();
    wolf->lair = &map[dice() % map.size()];
    return wolf;
  }

  void run(const char* script) const {
    if (luaL_dostring(lua, script) != LUA_OK) tickrec_fail(lua_tostring(lua, -1));
  }

  void step(uint64_t number, tickrec::Actions actions) {
    [[maybe_unused]] void* volatile leaked =
        actions.empty() ? nullptr : std::malloc(16 * (number % 9 + 1));
    if (lua != nullptr) return run("step()");
    for (int i = 0; i < kMovesInAStep; ++i) monsters[dice() % kMonsters]->x += 1;
    for (int i = 0; i < kBirthsInAStep; ++i) monsters[dice() % kMonsters] = born();
  }

  std::minstd_rand dice;
  std::vector<uint64_t> map = std::vector<uint64_t>(30 << 17, 7);
  std::vector<std::unique_ptr<Monster>> monsters;
  lua_State* lua = nullptr;
};

TICKREC_GAME(Horde, "horde", 30);
