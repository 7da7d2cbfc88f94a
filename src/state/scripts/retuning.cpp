#include "state/scripts/retuning.hpp"

#include <algorithm>
#include <array>

#include "base/error.hpp"
#include "state/scripts/live_state.hpp"
#include "state/types/lua_state.hpp"

namespace tickrec::scripts {
namespace {

using types::lua::Reader;
using types::lua::Sort;
using types::lua::Value;

enum Which : uint8_t { kNow, kBefore, kAfter };
template <typename T>
using ForEachWorld = std::array<T, 3>;

// Where a table keeps each value that a text or a whole number names, or a function each upvalue.
std::map<std::string, uint64_t> places_in(const types::WorldView& world, Value object) {
  const Reader reader(world);
  std::map<std::string, uint64_t> places;
  if (object.sort == Sort::kFunction) {
    for (const auto& upvalue : reader.upvalues(object)) places["(" + upvalue.name] = upvalue.cell;
  }
  if (object.sort != Sort::kTable) return places;
  const auto table = world.read<layout::Table>(object.bits);
  for (uint64_t i = 0; i < table.array_length(); ++i)
    places[fmt::to_string(i + 1)] = table.array + i * sizeof(layout::Value);
  for (const uint64_t node : nodes_of(world, table)) {
    if (reader.value_at(node).sort == Sort::kNil) continue;
    const layout::Value key = world.read<layout::Node>(node).key();
    if (key.tag == layout::kInteger) places[fmt::to_string(key.bits)] = node;
    if (key.is(layout::kShortString))
      places[fmt::format(".{}", reader.text({Sort::kString, key.bits}))] = node;
  }
  return places;
}

bool is_number(Value value) { return value.sort == Sort::kInteger || value.sort == Sort::kFloat; }

}  // namespace

size_t retune(WorldEditor& world, const types::WorldView& before, const types::WorldView& after) {
  const ForEachWorld<types::WorldView> worlds{world, before, after};
  const auto in_each = [](const auto& get) {
    return std::array{get(kNow), get(kBefore), get(kAfter)};
  };
  const auto states = in_each([&](Which which) { return LiveState::find_all(worlds[which]); });
  if (std::ranges::any_of(states, [](const auto& found) { return found.size() != 1; }))
    fail(Cause::kRefused,
         "a script's numbers are tuned, which needs a game with one Lua state, or `reload`");
  std::vector<ForEachWorld<Value>> pending{in_each([&](Which which) {
    return Reader(worlds[which]).globals(states[which].front() - layout::Thread::kBytes);
  })};
  std::set<Value> seen{pending.front()[kNow]};
  size_t count = 0;
  while (!pending.empty()) {
    const auto places =
        in_each([&](Which which) { return places_in(worlds[which], pending.back()[which]); });
    pending.pop_back();
    for (const auto& entry : places[kNow]) {
      const std::string& key = entry.first;
      if (!places[kBefore].contains(key) || !places[kAfter].contains(key)) continue;
      const auto values = in_each(
          [&](Which which) { return Reader(worlds[which]).value_at(places[which].at(key)); });
      if (values[kNow].is_object() && seen.insert(values[kNow]).second) pending.push_back(values);
      if (!std::ranges::all_of(values, is_number) || values[kNow] != values[kBefore] ||
          values[kNow] == values[kAfter])
        continue;
      world.write_bytes(entry.second,
                        after.bytes(places[kAfter].at(key), offsetof(layout::Value, others)));
      ++count;
    }
  }
  return count;
}

}  // namespace tickrec::scripts
