#include "state/scripts/live_objects.hpp"

#include <algorithm>
#include <bit>
#include <unordered_set>

#include "base/error.hpp"
#include "state/scripts/live_state.hpp"
#include "state/types/heap_blocks.hpp"

namespace tickrec::scripts {
namespace {

using layout::Header;
using layout::State;
using layout::Value;
using types::WorldView;

// One of the collector's lists, newest first.
std::vector<uint64_t> objects_from(const WorldView& world, uint64_t first) {
  std::vector<uint64_t> objects;
  for (uint64_t object = first; object != 0; object = world.read<Header>(object).next) {
    if (objects.size() > world.world().size() / sizeof(Value))
      fail(Cause::kDamaged, "Lua's list of objects is damaged");
    objects.push_back(object);
  }
  return objects;
}

class Walk {
 public:
  Walk(const WorldView& world, uint64_t state) : world_(world) {
    const auto shared = world.read<State>(state);
    reach(shared.registry.bits);
    reach(shared.main_thread);
    for (const uint64_t table : shared.metatables) reach(table);
    for (const uint64_t first : {shared.with_finalisers, shared.to_finalise}) {
      for (const uint64_t object : objects_from(world, first)) reach(object);
    }
    while (!waiting_.empty()) {
      const uint64_t object = waiting_.back();
      waiting_.pop_back();
      look_into(object);
    }
    for (const uint64_t object : objects_from(world, shared.objects)) {
      if (world.read<Header>(object).tag == layout::kPrototype && reached_.contains(object))
        found.prototypes.push_back(object);
    }
    std::ranges::reverse(found.prototypes);
  }

  LiveObjects found;
  std::set<uint64_t> light_userdata;

 private:
  void reach(uint64_t object) {
    if (object != 0 && reached_.insert(object).second) waiting_.push_back(object);
  }

  void follow(uint64_t holder, uint64_t place, uint64_t count = 1) {
    for (; count > 0; --count, place += sizeof(Value)) {
      const auto value = world_.read<Value>(place);
      if (value.tag == layout::kLightUserdata) light_userdata.insert(value.bits);
      if (value.is(layout::kClosure)) found.closures[value.bits].push_back({holder, place});
      if (value.is_collectable()) reach(value.bits);
    }
  }

  void reach_all(uint64_t pointers, uint64_t count) {
    for (uint64_t i = 0; i < count; ++i) reach(world_.read(pointers + i * sizeof(uint64_t)));
  }

  void look_into_table(uint64_t object) {
    const auto table = world_.read<layout::Table>(object);
    reach(table.metatable);
    follow(object, table.array, table.array_length());
    for (const uint64_t address : nodes_of(world_, table)) {
      const auto node = world_.read<layout::Node>(address);
      if (node.value().is_nil()) continue;
      follow(object, address);
      if (node.key_tag == layout::kLightUserdata) light_userdata.insert(node.key_bits);
      if (node.key().is(layout::kClosure)) found.keys.insert(node.key_bits);
      if (node.key().is_collectable()) reach(node.key_bits);
    }
  }

  void look_into(uint64_t object) {
    switch (world_.read<Header>(object).tag) {
      case layout::kTable:
        return look_into_table(object);
      case layout::kClosure: {
        const auto closure = world_.read<layout::Closure>(object);
        found.closures.try_emplace(object);
        reach(closure.code);
        return reach_all(object + sizeof closure, closure.upvalue_count);
      }
      case layout::kCClosure:
        return follow(object, object + sizeof(layout::Closure),
                      world_.read<layout::Closure>(object).upvalue_count);
      case layout::kCell:
        return follow(object, world_.read<layout::Cell>(object).place);
      case layout::kUserdata: {
        const auto userdata = world_.read<layout::Userdata>(object);
        reach(userdata.metatable);
        return follow(object, object + sizeof userdata, userdata.value_count);
      }
      case layout::kThread: {
        const auto thread = world_.read<layout::Thread>(object);
        found.threads.push_back(object);
        return follow(object, thread.stack, (thread.top - thread.stack) / sizeof(Value));
      }
      case layout::kPrototype: {
        const auto prototype = world_.read<layout::Prototype>(object);
        return reach_all(prototype.inner, prototype.inner_count);
      }
      default:
        return;
    }
  }

  const WorldView& world_;
  std::unordered_set<uint64_t> reached_;
  std::vector<uint64_t> waiting_;
};

// The blocks in which only Lua keeps addresses.
std::unordered_set<uint64_t> own_blocks(const WorldView& world, uint64_t state) {
  const auto shared = world.read<State>(state);
  std::unordered_set<uint64_t> blocks;
  for (const uint64_t first : {shared.objects, shared.with_finalisers, shared.to_finalise}) {
    for (const uint64_t object : objects_from(world, first)) {
      const layout::Tag tag = world.read<Header>(object).tag;
      blocks.insert(object);
      if (tag == layout::kTable) {
        const auto table = world.read<layout::Table>(object);
        blocks.insert({table.array, table.nodes});
      } else if (tag == layout::kThread) {  // A word for the game's own use comes before it.
        blocks.insert({object - sizeof(uint64_t), world.read<layout::Thread>(object).stack});
      }
    }
  }
  return blocks;
}

}  // namespace

LiveObjects find_live_objects(const WorldView& world, uint64_t state) {
  return Walk(world, state).found;
}

std::set<uint64_t> known_by_address(const WorldView& world, uint64_t state,
                                    const std::set<uint64_t>& closures) {
  std::set<uint64_t> known;
  if (closures.empty()) return known;
  std::ranges::set_intersection(Walk(world, state).light_userdata, closures,
                                std::inserter(known, known.end()));
  const std::unordered_set<uint64_t> own = own_blocks(world, state);
  types::HeapBlocks blocks(world);
  const uint64_t lowest = *closures.begin(), highest = *closures.rbegin();
  const auto look_at = [&](uint64_t address, uint64_t value) {
    if (value < lowest || value > highest || !closures.contains(value)) return;
    const std::optional<types::Block> block = blocks.target_of(address);
    const bool is_luas =
        block && own.contains(block->payload) &&
        (world.read<Header>(block->payload).tag != layout::kUserdata || address == block->payload);
    if (!is_luas) known.insert(value);
  };
  types::for_each_word(world, ingame::kWorldAddress, world.world().size(), look_at);
  return known;
}

}  // namespace tickrec::scripts
