#include "state/types/lua_state.hpp"

#include <algorithm>
#include <bit>

#include "base/error.hpp"
#include "state/types/fingerprint.hpp"
#include "state/types/lua_layout.hpp"

namespace tickrec::types::lua {
namespace {

constexpr uint64_t kTag = offsetof(layout::Value, tag);  // Every object has its own there too.
constexpr uint64_t kValueBytes = sizeof(layout::Value);
constexpr uint64_t kMainThreadIndex = 1;   // LUA_RIDX_MAINTHREAD
constexpr uint64_t kGlobalsIndex = 2;      // LUA_RIDX_GLOBALS
constexpr int kDeepestFunctions = 200;     // LUAI_MAXCCALLS, which bounds the parser.
constexpr size_t kMostFrames = 1'000'000;  // LUAI_MAXSTACK

Value decode(uint8_t tag, uint64_t bits) {
  switch (tag & ~layout::kCollectable) {
    case layout::kFalse:
      return {Sort::kBoolean, 0};
    case layout::kTrue:
      return {Sort::kBoolean, 1};
    case layout::kLightUserdata:
      return {Sort::kLightUserdata, bits};
    case layout::kInteger:
      return {Sort::kInteger, bits};
    case layout::kFloat:
      return {Sort::kFloat, bits};
    case layout::kShortString:
    case layout::kLongString:
      return {Sort::kString, bits};
    case layout::kTable:
      return {Sort::kTable, bits};
    case layout::kClosure:
      return {Sort::kFunction, bits};
    case layout::kCFunction:
      return {Sort::kCFunction, bits};
    case layout::kCClosure:
      return {Sort::kCClosure, bits};
    case layout::kUserdata:
      return {Sort::kUserdata, bits};
    case layout::kThread:
      return {Sort::kThread, bits};
    default:
      return {};
  }
}

Value decode(const char* tag, const char* bits) {
  uint64_t word = 0;
  std::memcpy(&word, bits, sizeof word);
  return decode(*tag, word);
}

uint64_t link_of(layout::Tag tag, uint64_t object) {
  if (tag == layout::kShortString) return object + offsetof(layout::String, long_length_or_next);
  if (tag == layout::kTable) return object + offsetof(layout::Table, next_grey);
  if (tag == layout::kClosure) return object + offsetof(layout::Closure, next_grey);
  return tag == layout::kPrototype ? object + offsetof(layout::Prototype, next_grey) : 0;
}

uint64_t mix(uint64_t hash, BytesView bytes) {
  return types::mix(hash, std::hash<BytesView>()(bytes));
}

}  // namespace

BytesView Reader::watched(uint64_t address, uint64_t size) const {
  const BytesView bytes = world_.bytes(address, size);
  if (watcher_) watcher_(address, size);
  return bytes;
}

Value Reader::value_at(uint64_t address) const {
  const BytesView bytes = watched(address, kValueBytes);
  return decode(&bytes[kTag], bytes.data());
}

bool Reader::is_state(uint64_t address) const {
  return world_.has(address, offsetof(layout::Thread, open_cells)) &&
         watched(address + kTag, 1)[0] == layout::kThread &&
         world_.has(world_.read(address + offsetof(layout::Thread, state)),
                    offsetof(layout::State, registry) + kValueBytes) &&
         registry(address).sort == Sort::kTable;
}

bool Reader::is_live(Value object) const {
  return world_.has(object.bits, kValueBytes) &&
         decode(world_.read<uint8_t>(object.bits + kTag), 0).sort == object.sort;
}

Value Reader::registry(uint64_t state) const {
  return value_at(world_.read(state + offsetof(layout::Thread, state)) +
                  offsetof(layout::State, registry));
}

Value Reader::globals(uint64_t state) const {
  for (const Entry& entry : entries(registry(state))) {
    if (entry.key == Value{Sort::kInteger, kGlobalsIndex}) return entry.value;
  }
  return {};
}

// The first releases of 5.4 have it elsewhere, as they do their main thread.
Value Reader::metatable_of_strings(uint64_t state) const {
  const uint64_t shared = world_.read(state + offsetof(layout::Thread, state));
  const uint64_t main = world_.read(shared + offsetof(layout::State, main_thread));
  if (!world_.has(main, offsetof(layout::Thread, open_cells)) ||
      world_.read(main + offsetof(layout::Thread, state)) != shared)
    return {};
  watched(shared + offsetof(layout::State, metatables[layout::kShortString]), sizeof(uint64_t));
  const Value table{Sort::kTable, world_.read(shared + offsetof(layout::State,
                                                                metatables[layout::kShortString]))};
  return is_live(table) ? table : Value();
}

// Never in the first releases of 5.4.
bool Reader::is_main(uint64_t state) const {
  return world_.read(world_.read(state + offsetof(layout::Thread, state)) +
                     offsetof(layout::State, main_thread)) == state;
}

std::string Reader::collector(uint64_t state) const {
  const uint64_t shared = world_.read(state + offsetof(layout::Thread, state));
  const auto byte = [&](uint64_t offset) -> int { return world_.read<uint8_t>(shared + offset); };
  const char* const status = byte(offsetof(layout::State, is_stopped)) != 0 ? "stopped and " : "";
  // A generational one works incrementally for a while, after it has freed too little.
  if (byte(offsetof(layout::State, is_generational)) != 0 ||
      world_.read(shared + offsetof(layout::State, last_atomic)) != 0) {
    return fmt::format("{}generational ({}, {})", status,
                       byte(offsetof(layout::State, minor_multiplier)),
                       4 * byte(offsetof(layout::State, major_multiplier)));
  }
  return fmt::format("{}incremental ({}, {}, {})", status, 4 * byte(offsetof(layout::State, pause)),
                     4 * byte(offsetof(layout::State, step_multiplier)),
                     byte(offsetof(layout::State, step_size)));
}

std::vector<uint64_t> Reader::objects_from(uint64_t first) const {
  std::vector<uint64_t> objects;
  for (uint64_t object = first; object != 0; object = world_.read<layout::Header>(object).next) {
    if (objects.size() > world_.world().size() / kValueBytes)
      fail(Cause::kDamaged, "Lua's list of objects is damaged");
    objects.push_back(object);
  }
  return objects;
}

std::vector<uint64_t> Reader::blocks_of(uint64_t thread) const {
  const auto fields = world_.read<layout::Thread>(thread);
  std::vector<uint64_t> blocks{fields.stack};
  for (const auto link : {&layout::Call::previous, &layout::Call::next}) {
    uint64_t call = fields.call;
    for (size_t i = 0; i < kMostFrames && call != 0;
         ++i, call = world_.read<layout::Call>(call).*link)
      blocks.push_back(call);
  }
  return blocks;
}

std::vector<OwnBlock> Reader::own_blocks(uint64_t state) const {
  const auto shared = world_.read<layout::State>(world_.read<layout::Thread>(state).state);
  std::vector<OwnBlock> blocks{{shared.string_chains}};
  const auto add = [&](std::initializer_list<uint64_t> payloads) {
    for (const uint64_t payload : payloads) blocks.push_back({payload});
  };
  const auto add_thread = [&](uint64_t object) {
    // A word for the game's own use comes before it.
    add({object - sizeof(uint64_t)});
    for (const uint64_t payload : blocks_of(object)) blocks.push_back({payload, object});
  };
  for (const uint64_t first : {shared.objects, shared.with_finalisers, shared.to_finalise}) {
    for (const uint64_t object : objects_from(first)) {
      const layout::Tag tag = world_.read<layout::Header>(object).tag;
      if (tag != layout::kUserdata)
        blocks.push_back({.payload = object, .link = link_of(tag, object)});
      if (tag == layout::kThread) {
        add_thread(object);
      } else if (tag == layout::kTable) {
        const auto table = world_.read<layout::Table>(object);
        add({table.array, table.nodes});
      } else if (tag == layout::kPrototype) {
        const auto code = world_.read<layout::Prototype>(object);
        add({code.constants, code.instructions, code.inner, code.upvalues, code.lines,
             code.absolute_lines, code.locals});
      }
    }
  }
  return blocks;
}

std::vector<Entry> Reader::entries(Value table) const {
  const uint64_t at = table.bits;
  watched(at, offsetof(layout::Table, next_grey));
  const uint64_t length = world_.read<layout::Table>(at).array_length();
  std::vector<Entry> entries;
  const BytesView array =
      length > 0 ? watched(world_.read(at + offsetof(layout::Table, array)), length * kValueBytes)
                 : "";
  for (uint64_t i = 0; i < length; ++i) {
    const Value value = decode(&array[i * kValueBytes + kTag], &array[i * kValueBytes]);
    if (value.sort != Sort::kNil) entries.push_back({{Sort::kInteger, i + 1}, value});
  }
  const uint64_t nodes = world_.read(at + offsetof(layout::Table, nodes));
  if (!world_.has(nodes)) return entries;  // Tables with no hash part share a constant.
  const BytesView hashed =
      watched(nodes, sizeof(layout::Node) << (world_.read<layout::Table>(at).log2_nodes & 31));
  for (uint64_t node = 0; node < hashed.size(); node += sizeof(layout::Node)) {
    const Value value = decode(&hashed[node + kTag], &hashed[node]);
    if (value.sort != Sort::kNil)
      entries.push_back({decode(&hashed[node + offsetof(layout::Node, key_tag)],
                                &hashed[node + offsetof(layout::Node, key_bits)]),
                         value});
  }
  return entries;
}

Value Reader::metatable(Value object) const {
  const uint64_t at =
      object.bits + (object.sort == Sort::kTable ? offsetof(layout::Table, metatable)
                                                 : offsetof(layout::Userdata, metatable));
  watched(at, sizeof at);
  const uint64_t table = world_.read(at);
  return table != 0 ? Value{Sort::kTable, table} : Value();
}

// A string never changes, but a step may free one and make another in its place.
std::string_view Reader::text(Value string) const {
  const uint64_t at = string.bits;
  const uint64_t length = world_.read<uint8_t>(at + kTag) == layout::kShortString
                              ? world_.read<uint8_t>(at + offsetof(layout::String, short_length))
                              : world_.read(at + offsetof(layout::String, long_length_or_next));
  if (length > world_.world().size()) fail(Cause::kDamaged, "a Lua string is damaged");
  return watched(at, sizeof(layout::String) + length).substr(sizeof(layout::String));
}

// A script that was stripped has no names, so its variables go by number.
std::string Reader::name_at(uint64_t address, uint64_t otherwise) const {
  const uint64_t string = world_.read(address);
  return string != 0 ? std::string(text({Sort::kString, string})) : std::to_string(otherwise);
}

std::vector<Variable> Reader::upvalues(Value object) const {
  const uint64_t at = object.bits;
  watched(at, sizeof(layout::Closure));
  const bool is_userdata = object.sort == Sort::kUserdata;
  const uint64_t count = is_userdata
                             ? world_.read<uint16_t>(at + offsetof(layout::Userdata, value_count))
                             : world_.read<uint8_t>(at + offsetof(layout::Closure, upvalue_count));
  std::vector<Variable> variables;
  for (uint64_t i = 0; i < count; ++i) {
    if (object.sort != Sort::kFunction) {
      const uint64_t cell =
          at + (is_userdata ? sizeof(layout::Userdata) : sizeof(layout::Closure)) + i * kValueBytes;
      variables.push_back({std::to_string(i + 1), value_at(cell), cell});
      continue;
    }
    watched(at + sizeof(layout::Closure) + 8 * i, 8);
    const uint64_t upvalue = world_.read(at + sizeof(layout::Closure) + 8 * i);
    if (upvalue == 0) continue;
    watched(upvalue + offsetof(layout::Cell, place), 8);
    const uint64_t cell = world_.read(upvalue + offsetof(layout::Cell, place));
    const uint64_t names = world_.read(world_.read(at + offsetof(layout::Closure, code)) +
                                       offsetof(layout::Prototype, upvalues));
    variables.push_back(
        {name_at(names + i * sizeof(layout::Prototype::Upvalue), i + 1), value_at(cell), cell});
  }
  return variables;
}

uint64_t Reader::c_function(Value closure) const {
  return closure.sort == Sort::kCFunction
             ? closure.bits
             : world_.read(closure.bits + offsetof(layout::Closure, code));
}

uint64_t Reader::code_hash(Value function) const {
  return hash_prototype(world_.read(function.bits + offsetof(layout::Closure, code)), 0, nullptr);
}

std::multiset<uint64_t> Reader::code_hashes_within(Value function) const {
  std::multiset<uint64_t> all;
  hash_prototype(world_.read(function.bits + offsetof(layout::Closure, code)), 0, &all);
  return all;
}

uint64_t Reader::hash_prototype(uint64_t prototype, int depth, std::multiset<uint64_t>* all) const {
  if (depth == kDeepestFunctions) fail(Cause::kDamaged, "a Lua function is damaged");
  const auto count = [&](uint64_t offset) -> uint64_t {
    return world_.read<uint32_t>(prototype + offset);
  };
  const auto array = [&](uint64_t offset) { return world_.read(prototype + offset); };
  const Reader unwatched(world_);
  uint64_t hash = mix(0, world_.bytes(prototype + offsetof(layout::Prototype, parameters), 2));
  hash = mix(hash, world_.bytes(array(offsetof(layout::Prototype, instructions)),
                                4 * count(offsetof(layout::Prototype, instruction_count))));
  for (uint64_t i = 0; i < count(offsetof(layout::Prototype, constant_count)); ++i) {
    const Value constant =
        unwatched.value_at(array(offsetof(layout::Prototype, constants)) + i * kValueBytes);
    hash = constant.sort == Sort::kString
               ? mix(hash, unwatched.text(constant))
               : mix(hash + constant.bits, "") + static_cast<int>(constant.sort);
  }
  for (uint64_t i = 0; i < count(offsetof(layout::Prototype, upvalue_count)); ++i)
    hash = mix(hash, unwatched.name_at(array(offsetof(layout::Prototype, upvalues)) +
                                           i * sizeof(layout::Prototype::Upvalue),
                                       i));
  for (uint64_t i = 0; i < count(offsetof(layout::Prototype, inner_count)); ++i) {
    const uint64_t inner = world_.read(array(offsetof(layout::Prototype, inner)) + 8 * i);
    if (!world_.read<layout::Prototype>(inner).is_keeper())
      hash = mix(hash + hash_prototype(inner, depth + 1, all), "");
  }
  if (all != nullptr) all->insert(hash);
  return hash;
}

uint64_t Reader::prototype(Value function) const {
  return world_.read(function.bits + offsetof(layout::Closure, code));
}

std::set<std::string> Reader::assigned_upvalues(Value function) const {
  const uint64_t names = world_.read(prototype(function) + offsetof(layout::Prototype, upvalues));
  std::set<std::string> assigned;
  for (const uint32_t index : assigned_indexes(prototype(function), 0))
    assigned.insert(name_at(names + index * sizeof(layout::Prototype::Upvalue), index + 1));
  return assigned;
}

std::set<uint32_t> Reader::assigned_indexes(uint64_t address, int depth) const {
  if (depth == kDeepestFunctions) fail(Cause::kDamaged, "a Lua function is damaged");
  const auto function = world_.read<layout::Prototype>(address);
  std::set<uint32_t> indexes;
  for (uint64_t i = 0; i < function.instruction_count; ++i) {
    const auto instruction = world_.read<layout::Instruction>(function.instructions + 4 * i);
    if (instruction.operation() == layout::Operation::kSetUpvalue) indexes.insert(instruction.b());
  }
  for (uint64_t i = 0; i < function.inner_count && !function.is_keeper(); ++i) {
    const uint64_t inner = world_.read(function.inner + 8 * i);
    for (const uint32_t index : assigned_indexes(inner, depth + 1)) {
      const auto upvalue = world_.read<layout::Prototype::Upvalue>(
          world_.read(inner + offsetof(layout::Prototype, upvalues)) +
          index * sizeof(layout::Prototype::Upvalue));
      if (upvalue.is_register == 0) indexes.insert(upvalue.index);
    }
  }
  return indexes;
}

std::pair<uint64_t, uint64_t> Reader::memory(Value userdata) const {
  const uint64_t at = userdata.bits;
  watched(at, offsetof(layout::Userdata, next_grey));
  const uint64_t values = world_.read<uint16_t>(at + offsetof(layout::Userdata, value_count));
  const uint64_t begin = at + (values == 0 ? offsetof(layout::Userdata, next_grey)
                                           : sizeof(layout::Userdata) + values * kValueBytes);
  return {begin, world_.bytes(begin, world_.read(at + offsetof(layout::Userdata, size))).size()};
}

std::vector<Variable> Reader::cells(uint64_t begin, uint64_t end) const {
  std::vector<Variable> numbered;
  for (uint64_t cell = begin; cell < end; cell += kValueBytes)
    numbered.push_back({std::to_string(numbered.size() + 1), value_at(cell), cell});
  return numbered;
}

// Where its caller put the function. One with varargs copies itself and its parameters above them.
uint64_t Reader::start_of(uint64_t call) const {
  const uint64_t base = world_.read(call + offsetof(layout::Call, function));
  const Value function = value_at(base);
  if (function.sort != Sort::kFunction) return base;
  const uint64_t prototype = world_.read(function.bits + offsetof(layout::Closure, code));
  if (world_.read<uint8_t>(prototype + offsetof(layout::Prototype, is_vararg)) == 0) return base;
  return base - kValueBytes *
                    (1 + world_.read<uint8_t>(prototype + offsetof(layout::Prototype, parameters)) +
                     world_.read<uint32_t>(call + offsetof(layout::Call, extra_arguments)));
}

// `end` is where the next call starts, or zero if the thread will never go on.
Frame Reader::frame_of(uint64_t call, uint64_t end) const {
  const uint64_t base = world_.read(call + offsetof(layout::Call, function));
  Frame frame{value_at(base)};
  if (frame.function.sort != Sort::kFunction) {
    frame.temporaries = cells(base + kValueBytes, end);
    return frame;
  }
  const uint64_t prototype = world_.read(frame.function.bits + offsetof(layout::Closure, code));
  frame.position = (world_.read(call + offsetof(layout::Call, next_instruction)) -
                    world_.read(prototype + offsetof(layout::Prototype, instructions))) /
                       4 -
                   1;
  for (uint64_t i = 0;
       i < world_.read<uint32_t>(prototype + offsetof(layout::Prototype, local_count)); ++i) {
    const uint64_t local = world_.read(prototype + offsetof(layout::Prototype, locals)) +
                           i * sizeof(layout::Prototype::Local);
    if (frame.position < world_.read<uint32_t>(local + offsetof(layout::Prototype::Local, begin)) ||
        frame.position >= world_.read<uint32_t>(local + offsetof(layout::Prototype::Local, end))) {
      continue;
    }
    const uint64_t cell = base + (frame.locals.size() + 1) * kValueBytes;
    frame.locals.push_back({name_at(local, i), value_at(cell), cell});
  }
  if (end == 0) return frame;
  frame.varargs = cells(
      start_of(call) + kValueBytes * (1 + world_.read<uint8_t>(
                                              prototype + offsetof(layout::Prototype, parameters))),
      base);
  // A metamethod is called from above all the registers, of which some are stale.
  const auto instruction = world_.read<layout::Instruction>(
      world_.read(call + offsetof(layout::Call, next_instruction)) - 4);
  if (instruction.operation() == layout::Operation::kCall) {
    frame.temporaries = cells(base + (frame.locals.size() + 1) * kValueBytes,
                              base + (instruction.a() + 1) * kValueBytes);
  }
  return frame;
}

bool Reader::is_dead(Value thread) const {
  const auto status = static_cast<uint8_t>(
      watched(thread.bits, offsetof(layout::Thread, open_cells))[offsetof(layout::Thread, status)]);
  if (status != 0) return status != layout::Thread::kYielded;
  const uint64_t call = world_.read(thread.bits + offsetof(layout::Thread, call));
  if (world_.read(call + offsetof(layout::Call, previous)) != 0 ||
      world_.read(thread.bits + offsetof(layout::Thread, top)) !=
          world_.read(call + offsetof(layout::Call, function)) + kValueBytes)
    return false;
  return std::ranges::none_of(entries(registry(thread.bits)), [&](const Entry& entry) {
    return entry.key == Value{Sort::kInteger, kMainThreadIndex} && entry.value == thread;
  });
}

std::vector<Frame> Reader::frames(Value thread) const {
  watched(thread.bits, offsetof(layout::Thread, open_cells));
  std::vector<Frame> frames;
  const uint64_t top = world_.read(thread.bits + offsetof(layout::Thread, top));
  uint64_t end = world_.read<uint8_t>(thread.bits + offsetof(layout::Thread, status)) ==
                         layout::Thread::kYielded
                     ? top
                     : 0;
  for (uint64_t call = world_.read(thread.bits + offsetof(layout::Thread, call));;) {
    watched(call, layout::Call::kBytes);
    const uint64_t previous = world_.read(call + offsetof(layout::Call, previous));
    if (previous == 0) break;
    if (frames.size() == kMostFrames) fail(Cause::kDamaged, "a Lua thread is damaged");
    frames.push_back(frame_of(call, end));
    if (end != 0) end = start_of(call);
    call = previous;
  }
  std::ranges::reverse(frames);
  if (!frames.empty()) return frames;
  frames.emplace_back().locals =
      cells(world_.read(thread.bits + offsetof(layout::Thread, stack)) + kValueBytes, top);
  return frames;
}

Scalar Reader::scalar(Value value) const {
  switch (value.sort) {
    case Sort::kNil:
      return {};
    case Sort::kBoolean:
      return value.bits != 0;
    case Sort::kInteger:
      return static_cast<int64_t>(value.bits);
    case Sort::kFloat:
      return std::bit_cast<double>(value.bits);
    case Sort::kString:
      return std::string(text(value));
    case Sort::kTable:
      return "table";
    case Sort::kThread:
      return "coroutine";
    case Sort::kUserdata:
      return "userdata";
    case Sort::kLightUserdata:
      return "light userdata";
    case Sort::kFunction: {
      const uint64_t prototype = world_.read(value.bits + offsetof(layout::Closure, code));
      return fmt::format("function at {:.40}:{}",
                         name_at(prototype + offsetof(layout::Prototype, source), 0),
                         world_.read<int32_t>(prototype + offsetof(layout::Prototype, first_line)));
    }
    default: {
      const elf::Symbol* code = world_.program().file().symbol_at(c_function(value));
      return "function " + (code != nullptr ? display_name(*code) : "in C");
    }
  }
}

bool is_userdata(const WorldView& world, uint64_t payload) {
  return world.read<uint8_t>(payload + kTag) == layout::kUserdata;
}

}  // namespace tickrec::types::lua
