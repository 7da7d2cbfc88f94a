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

auto in_each(const auto& get) { return std::array{get(kNow), get(kBefore), get(kAfter)}; }

// Where an object keeps its values.
struct Places {
  std::vector<uint64_t> list;             // Under the keys 1, 2 and so on.
  std::map<std::string, uint64_t> named;  // Under any other plain key, or an upvalue's name.
  std::map<Value, uint64_t> by_object;
};

Places places_in(const types::WorldView& world, Value object) {
  const Reader reader(world);
  Places places;
  if (object.sort == Sort::kFunction) {
    for (const auto& upvalue : reader.upvalues(object))
      places.named["(" + upvalue.name] = upvalue.cell;
  }
  if (object.sort != Sort::kTable) return places;
  const auto table = world.read<layout::Table>(object.bits);
  for (uint64_t i = 0; i < table.array_length(); ++i) {
    const uint64_t place = table.array + i * sizeof(layout::Value);
    if (reader.value_at(place).sort != Sort::kNil) places.named[fmt::to_string(i + 1)] = place;
  }
  for (const uint64_t node : nodes_of(world, table)) {
    if (reader.value_at(node).sort == Sort::kNil) continue;
    const layout::Value key = world.read<layout::Node>(node).key();
    if (key.tag == layout::kInteger) places.named[fmt::to_string(key.bits)] = node;
    if (key.is(layout::kShortString))
      places.named[fmt::format(".{}", reader.text({Sort::kString, key.bits}))] = node;
    if (key.is(layout::kTable)) places.by_object[{Sort::kTable, key.bits}] = node;
  }
  for (auto next = places.named.find("1"); next != places.named.end();
       next = places.named.find(fmt::to_string(places.list.size() + 1)))
    places.list.push_back(next->second);
  return places;
}

bool is_number(Value value) { return value.sort == Sort::kInteger || value.sort == Sort::kFloat; }

// As by table.remove(), table.insert() or table.sort(), and not just by assignments.
bool is_rearranged(std::vector<Value> now, std::vector<Value> before) {
  constexpr size_t kLongestShift = 64;
  const auto [ours, theirs] = std::ranges::mismatch(now, before);
  if (ours == now.end() || theirs == before.end()) return false;
  // A queue has lost its front, and gained a back.
  for (size_t shift = 1; shift + 2 <= before.size() && shift <= kLongestShift; ++shift) {
    if (before.size() - shift <= now.size() &&
        std::equal(before.begin() + static_cast<ptrdiff_t>(shift), before.end(), now.begin()))
      return true;
  }
  const std::set<Value> first(before.begin(), before.end());
  for (size_t i = 0; i < std::min(now.size(), before.size()); ++i) {
    if (now[i].is_object() && now[i] != before[i] && first.contains(now[i])) return true;
  }
  std::ranges::sort(now);
  std::ranges::sort(before);
  return std::ranges::includes(now, before) || std::ranges::includes(before, now);
}

// The world was made as `before` was, so an object that it has kept is at the same address.
class Retuner {
 public:
  Retuner(WorldEditor& world, const types::WorldView& before, const types::WorldView& after)
      : world_(world), worlds_{world, before, after} {}

  size_t run() && {
    const auto states = in_each([&](Which which) { return LiveState::find_all(worlds_[which]); });
    if (std::ranges::any_of(states, [](const auto& found) { return found.size() != 1; }))
      fail(Cause::kRefused,
           "a script's numbers are tuned, which needs a game with one Lua state, or `reload`");
    follow(in_each([&](Which which) {
      return Reader(worlds_[which]).globals(states[which].front() - layout::Thread::kBytes);
    }));
    while (!pending_.empty()) {
      const ForEachWorld<Value> objects = pending_.back();
      pending_.pop_back();
      visit(objects);
      if (pending_.empty()) visit_keys_that_are_paired();
    }
    return count_;
  }

 private:
  Value value_at(Which which, uint64_t place) const {
    return Reader(worlds_[which]).value_at(place);
  }

  void follow(const ForEachWorld<Value>& values) {
    if (values[kNow].is_object() && paired_.try_emplace(values[kNow], values).second)
      pending_.push_back(values);
  }

  void visit(const ForEachWorld<Value>& objects) {
    auto places = in_each([&](Which which) { return places_in(worlds_[which], objects[which]); });
    if (std::ranges::all_of(objects, [](Value one) { return one.sort == Sort::kTable; }))
      follow(
          in_each([&](Which which) { return Reader(worlds_[which]).metatable(objects[which]); }));
    if (has_moved_entries(places)) {
      visit_moved_list(places);
      for (size_t i = 0; i < places[kNow].list.size(); ++i)
        places[kNow].named.erase(fmt::to_string(i + 1));
    }
    for (const auto& [key, place] : places[kNow].named) {
      if (places[kBefore].named.contains(key) && places[kAfter].named.contains(key))
        visit_entry({place, places[kBefore].named.at(key), places[kAfter].named.at(key)});
    }
    if (!places[kNow].by_object.empty())
      keyed_.push_back(in_each([&](Which which) { return places[which].by_object; }));
  }

  bool has_moved_entries(const ForEachWorld<Places>& places) const {
    const auto lists = in_each([&](Which which) {
      std::vector<Value> values;
      for (const uint64_t place : places[which].list) values.push_back(value_at(which, place));
      return values;
    });
    return is_rearranged(lists[kNow], lists[kBefore]);
  }

  // An entry is then known only by its value. It is left if equal ones are not tuned alike.
  void visit_moved_list(const ForEachWorld<Places>& places) {
    std::map<Value, std::optional<size_t>> origins;
    const std::vector<uint64_t>&before = places[kBefore].list, &after = places[kAfter].list;
    for (size_t i = 0; i < std::min(before.size(), after.size()); ++i) {
      auto& origin = origins.try_emplace(value_at(kBefore, before[i]), i).first->second;
      if (origin && value_at(kAfter, after[*origin]) != value_at(kAfter, after[i])) origin.reset();
    }
    for (const uint64_t place : places[kNow].list) {
      const auto found = origins.find(value_at(kNow, place));
      if (found != origins.end() && found->second)
        visit_entry({place, before[*found->second], after[*found->second]});
    }
  }

  void visit_keys_that_are_paired() {
    for (auto& places : keyed_) {
      std::erase_if(places[kNow], [&](const auto& entry) {
        const auto pair = paired_.find(entry.first);
        if (pair == paired_.end()) return false;
        const ForEachWorld<Value> keys = pair->second;
        if (places[kBefore].contains(keys[kBefore]) && places[kAfter].contains(keys[kAfter]))
          visit_entry(in_each([&](Which which) { return places[which].at(keys[which]); }));
        return true;
      });
    }
  }

  void visit_entry(const ForEachWorld<uint64_t>& places) {
    const auto values = in_each([&](Which which) { return value_at(which, places[which]); });
    follow(values);
    if (!std::ranges::all_of(values, is_number) || values[kNow] != values[kBefore] ||
        values[kNow] == values[kAfter])
      return;
    world_.write_bytes(places[kNow],
                       worlds_[kAfter].bytes(places[kAfter], offsetof(layout::Value, others)));
    ++count_;
  }

  WorldEditor& world_;
  const ForEachWorld<types::WorldView> worlds_;
  std::map<Value, ForEachWorld<Value>> paired_;  // By the world's object.
  std::vector<ForEachWorld<Value>> pending_;
  std::vector<ForEachWorld<std::map<Value, uint64_t>>> keyed_;  // Entries whose keys are tables.
  size_t count_ = 0;
};

}  // namespace

size_t retune(WorldEditor& world, const types::WorldView& before, const types::WorldView& after) {
  return Retuner(world, before, after).run();
}

}  // namespace tickrec::scripts
