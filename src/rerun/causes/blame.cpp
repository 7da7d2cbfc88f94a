#include "rerun/causes/blame.hpp"

#include <deque>
#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "rerun/causes/watchpoints.hpp"
#include "state/types/lua_layout.hpp"
#include "state/types/path.hpp"

namespace tickrec::rerun {
namespace {

using types::Value;
namespace layout = types::lua::layout;

constexpr size_t kMostWritesInStep = 20'000;
constexpr uint64_t kLuaSlotBytes = offsetof(layout::Value, others);
constexpr uint64_t kLuaAssignmentCodeBytes = 32;  // From storing a value to storing its tag.
constexpr const char* kAbsent = "(absent)";
constexpr const char* kUnread = "(another value)";

// A value between two steps.
struct Sample {
  std::string text = kAbsent;
  MemoryRange range;  // Empty if it is absent.
  Bytes bytes;
  const types::Type* type = nullptr;  // Null for Lua's.
  MemoryRange length;                 // Of a string.
};

struct Change {
  Step step;
  Sample before, after;
};

MemoryRange slot_in(const types::WorldView& world, const Value& table, const types::PathPart& key) {
  const auto parts = world.read<layout::Table>(table.address());
  const uint64_t index = key.index;
  if (key.is_index() && index - 1 < parts.array_length())
    return {parts.array + (index - 1) * sizeof(layout::Value), kLuaSlotBytes};
  for (uint64_t i = 0; world.has(parts.nodes) && i < 1ULL << (parts.log2_nodes & 31); ++i) {
    const uint64_t node = parts.nodes + i * sizeof(layout::Node);
    if (world.read<layout::Node>(node).value().is_nil()) continue;
    const layout::Value its = world.read<layout::Node>(node).key();
    if (key.is_index()
            ? its.tag == layout::kInteger && its.bits == index
            : (its.is(layout::kShortString) || its.is(layout::kLongString)) &&
                  types::lua::Reader(world).text({types::lua::Sort::kString, its.bits}) == key.name)
      return {node, kLuaSlotBytes};
  }
  return {};
}

Sample sample(const types::WorldView& world, const std::string& path, const Value& value) {
  const types::Type& type = value.type();
  Sample made{.text = value.text()};
  const size_t last_part = path.find_last_of(".[");
  const auto holder =
      Value::root(world).find(path.substr(0, last_part == std::string::npos ? 0 : last_part));
  if (holder && holder->form() == Value::Form::kTable && !path.empty()) {
    made.range = slot_in(world, *holder, types::parse_path(path).back());
  } else if (value.form() != Value::Form::kScalar && value.form() != Value::Form::kPointer) {
    fail(Cause::kInvalid,
         "'{}' has several values, so name one. `tickrec diff` lists those that changed",
         printable(path));
  } else {
    made.type = &type;
    made.range = {value.address(), type.size};
  }
  if (type.is_string()) {
    const types::Elements letters = types::elements_of(world, type, value.address());
    made.range = {letters.first, letters.count};
    made.length = {value.address() + (type.kind == types::Kind::kString ? sizeof(char*) : 0),
                   sizeof(size_t)};
  }
  if (holder && holder->type().kind == types::Kind::kBits)
    fail(Cause::kInvalid,
         "one bit of a vector<bool> cannot be watched; `tickrec history` gives its steps");
  if (made.range.size > 0) made.bytes = world.bytes(made.range.address, made.range.size);
  return made;
}

// What it takes to tell a value from another, and its text if its bytes alone give that.
struct Decoded {
  Bytes identity;
  std::string text = kUnread;
};

Decoded decode(const types::Program& program, const types::Type* type, BytesView bytes) {
  if (bytes.empty()) return {"", kAbsent};
  const types::WorldView alone(program, bytes);
  if (type != nullptr) {
    if (!type->is_number()) return {Bytes(bytes)};
    const std::string text = Value(alone, *type, ingame::kWorldAddress).text();
    return {type->bit_count > 0 ? text : Bytes(bytes), text};
  }
  const layout::Value value{alone.read(ingame::kWorldAddress), static_cast<uint8_t>(bytes.back())};
  if (value.is_nil()) return {"", kAbsent};
  if (value.tag == layout::kTrue) return {"true", "true"};
  if (value.tag == layout::kFalse) return {"false", "false"};
  if (value.tag == layout::kInteger)
    return {Bytes(bytes), fmt::to_string(static_cast<int64_t>(value.bits))};
  if (value.tag == layout::kFloat)
    return {Bytes(bytes), fmt::to_string(std::bit_cast<double>(value.bits))};
  return {Bytes(bytes)};
}

// A text or a long value is watched at its first byte that changed, or else at its length.
void narrow(Sample& before, Sample& after) {
  const size_t same = std::ranges::mismatch(before.bytes, after.bytes).in1 - before.bytes.begin();
  const bool is_cut = same == after.bytes.size();
  for (Sample* const side : {&before, &after}) {
    const uint64_t size = side->bytes.size();
    if (is_cut && side->length.size > 0) {
      side->range = side->length;
      side->bytes.assign(reinterpret_cast<const char*>(&size), sizeof size);
    } else {
      side->bytes = side->bytes.substr(same, 1);
      side->range = {side->range.address + same, side->bytes.size()};
    }
  }
}

// `replay` is at the step before. Lua's two stores of one assignment count as one.
std::vector<WatchedStore> stores_of(Replay& replay, const Change& change, bool is_lua) {
  std::vector<MemoryRange> ranges{change.before.range};
  if (change.after.range != change.before.range) ranges.push_back(change.after.range);
  std::erase_if(ranges, [](const MemoryRange& range) { return range.size == 0; });
  PlayerOptions player = replay.player().options().silent();
  player.debuggable = true;
  Replay traced(replay.session(), replay.snapshot(), {change.step - 1, change.step},
                {.player = player, .wait_at_first_step = true, .verify = !player.is_patch});
  std::vector<WatchedStore> stores;
  watch_step(traced, ranges, [&](WatchedStore store) {
    if (!stores.empty() && stores.back().range == store.range) {
      if (stores.back().bytes == store.bytes) return;
      if (is_lua && store.instruction - stores.back().instruction - 1 < kLuaAssignmentCodeBytes)
        stores.pop_back();
    }
    if (stores.size() == kMostWritesInStep)
      fail(Cause::kInvalid, "step {} changes the value over {} times; use `tickrec debug`",
           change.step, kMostWritesInStep);
    stores.push_back(std::move(store));
  });
  return stores;
}

// A value that moves, as when its vector grows, is followed: the copy itself changes nothing.
std::vector<ValueWrite> writes_of(Replay& replay, Change change) {
  Sample &before = change.before, &after = change.after;
  const types::Type* const type =
      after.range.size > 0 || after.type != nullptr ? after.type : before.type;
  const bool has_moved =
      before.range.size > 0 && after.range.size > 0 && before.range.address != after.range.address;
  const bool is_narrowed =
      type != nullptr &&
      (type->is_string() || std::max(before.range.size, after.range.size) > sizeof(uint64_t));
  // An optional or a variant that holds something else now is told by more than the value's bytes.
  if (before.range.size > 0 && before.type != type)
    return {{change.step, before.text, after.text, {}, has_moved}};
  if (is_narrowed) narrow(before, after);
  const auto read = [&](BytesView bytes) {
    return is_narrowed ? Decoded{Bytes(bytes)} : decode(replay.program(), type, bytes);
  };
  std::vector<ValueWrite> writes;
  Decoded now{read(before.bytes).identity, before.text};
  bool has_arrived = false;
  std::vector<SourceFrame> fresh;  // Of the last write to a new place that got no copy.
  for (WatchedStore& store : stores_of(replay, change, type == nullptr)) {
    const bool is_at_new_place = store.range == after.range;
    Decoded next = read(store.bytes);
    if (has_arrived && !is_at_new_place) continue;
    // New memory is cleared before the value is copied there.
    if (has_moved && !has_arrived && is_at_new_place && next.identity != now.identity) {
      fresh = std::move(store.stack);
      continue;
    }
    has_arrived = is_at_new_place;
    if (next.identity == now.identity) continue;
    writes.push_back({change.step, now.text, next.text, std::move(store.stack), has_moved});
    now = std::move(next);
  }
  if (has_moved && !has_arrived) return {{change.step, before.text, after.text, fresh, true}};
  if (writes.empty() || now.identity != read(after.bytes).identity)
    return {{change.step, before.text, after.text, {}, has_moved}};
  writes.back().after = after.text;
  return writes;
}

Json json_of(const SourceFrame& frame) {
  return {{"function", frame.function},
          {"file", frame.file.empty() ? Json() : Json(frame.file)},
          {"line", frame.line == 0 ? Json() : Json(frame.line)},
          {"lua", frame.is_lua}};
}

}  // namespace

const SourceFrame* ValueWrite::culprit() const {
  const auto own = std::ranges::find_if(stack, [](const SourceFrame& frame) {
    return frame.is_lua || (frame.line != 0 && !frame.is_library);
  });
  return own != stack.end() ? &*own : nullptr;
}

Blame blame(ShownBuild& build, StepRange steps, const std::string& path, uint64_t most_steps,
            const Progress& progress) {
  Blame found{steps};
  std::deque<Change> changes;
  Follower follower(path);
  Sample last;
  const auto search =
      build.replay(steps, {.uses_spare_cores = true});  // It owns the samples' types.
  for (;; search->advance()) {
    if (follower.has_changed(search->world(), search->record())) {
      Sample now = follower.value() ? sample(search->world(), path, *follower.value()) : Sample();
      // What a pointer or a table leads to may have changed alone.
      if (search->step() > steps.first && (now.bytes != last.bytes || now.type != last.type ||
                                           (now.bytes.empty() && now.text != last.text))) {
        changes.push_back({search->step(), last, now});
        if (++found.changed_steps > most_steps) changes.pop_front();
      }
      last = std::move(now);
    }
    progress(search->step(), steps);
    if (search->at_end()) break;
  }
  if (follower.value()) found.value = last.text;
  found.unverified = follower.unverified();
  if (changes.empty()) return found;
  const auto replay = build.replay({changes.front().step - 1, changes.back().step}, {});
  for (const Change& change : changes) {
    while (replay->step() < change.step - 1) replay->advance();
    std::ranges::move(writes_of(*replay, change), std::back_inserter(found.writes));
  }
  return found;
}

Json to_json(const Blame& blame) {
  Json writes = Json::array();
  for (const ValueWrite& write : blame.writes) {
    Json stack = Json::array();
    for (const SourceFrame& frame : write.stack) stack.push_back(json_of(frame));
    writes.push_back({{"step", write.step.number()},
                      {"old", write.before},
                      {"new", write.after},
                      {"at", write.culprit() != nullptr ? json_of(*write.culprit()) : Json()},
                      {"moved", write.has_moved},
                      {"stack", std::move(stack)}});
  }
  return {{"first_step", blame.searched.first.number()},
          {"last_step", blame.searched.last.number()},
          {"value", blame.value ? Json(*blame.value) : Json()},
          {"changed_steps", blame.changed_steps},
          {"unverified_steps", to_json(blame.unverified)},
          {"writes", std::move(writes)}};
}

}  // namespace tickrec::rerun
