#include "state/types/lua_state.hpp"

#include <algorithm>
#include <bit>

#include "base/error.hpp"
#include "state/types/fingerprint.hpp"

namespace tickrec::types::lua {
namespace {

// Offsets within Lua's structs, under their names in lobject.h and lstate.h.
constexpr uint64_t kTag = 8;  // Of a value, and of every object.
constexpr uint64_t kValueBytes = 16;
struct Table {
  static constexpr uint64_t kFlags = 10, kLsizenode = 11, kAlimit = 12, kArray = 16, kNode = 24,
                            kMetatable = 40, kUsedBytes = 48;
  static constexpr uint64_t kNodeBytes = 24, kKeyTag = 9, kKey = 16;
  static constexpr uint8_t kAlimitIsNoSize = 0x80;
};
struct String {
  static constexpr uint64_t kShrlen = 11, kLnglen = 16, kContents = 24;
};
struct Closure {
  static constexpr uint64_t kNupvalues = 10, kCode = 24, kUpvalues = 32, kUpValV = 16;
};
struct Proto {
  static constexpr uint64_t kNumparams = 10, kIsVararg = 11, kSizeupvalues = 16, kSizek = 20,
                            kSizecode = 24, kSizep = 32, kSizelocvars = 36, kLinedefined = 44,
                            kK = 56, kCode = 64, kP = 72, kUpvalues = 80, kLocvars = 104,
                            kSource = 112;
  static constexpr uint64_t kUpvaldescBytes = 16, kInstack = 8, kIdx = 9;
  static constexpr uint64_t kLocVarBytes = 16, kStartpc = 8, kEndpc = 12;
};
struct Udata {
  static constexpr uint64_t kNuvalue = 10, kLen = 16, kMetatable = 24, kBareMemory = 32, kUv = 40;
};
struct State {
  static constexpr uint64_t kStatus = 10, kTop = 16, kG = 24, kCi = 32, kStack = 48,
                            kUsedBytes = 56;
  // In global_State. The last is mt[LUA_TSTRING].
  static constexpr uint64_t kRegistry = 64, kMainthread = 264, kStringMetatable = 512;
};
struct Collector {  // In global_State too, from 5.4.3 on.
  static constexpr uint64_t kLastatomic = 40, kGckind = 102, kGenminormul = 104, kGenmajormul = 105,
                            kGcstp = 106, kGcpause = 108, kGcstepmul = 109, kGcstepsize = 110;
};
struct CallInfo {
  static constexpr uint64_t kFunc = 0, kPrevious = 16, kSavedpc = 32, kNextraargs = 44, kBytes = 64;
};

constexpr uint8_t kShortString = 4, kUserdataTag = 7, kThreadTag = 8;
constexpr uint8_t kYielded = 1;   // LUA_YIELD
constexpr uint32_t kOpCall = 68;  // An instruction has this in 7 bits, and then its register in 8.
constexpr uint64_t kMainThreadIndex = 1;   // LUA_RIDX_MAINTHREAD
constexpr uint64_t kGlobalsIndex = 2;      // LUA_RIDX_GLOBALS
constexpr int kDeepestFunctions = 200;     // LUAI_MAXCCALLS, which bounds the parser.
constexpr size_t kMostFrames = 1'000'000;  // LUAI_MAXSTACK

Value decode(uint8_t tag, uint64_t bits) {
  constexpr uint8_t kCollectable = 0x40;
  switch (tag & ~kCollectable) {
    case 0x01:
      return {Sort::kBoolean, 0};
    case 0x11:
      return {Sort::kBoolean, 1};
    case 0x02:
      return {Sort::kLightUserdata, bits};
    case 0x03:
      return {Sort::kInteger, bits};
    case 0x13:
      return {Sort::kFloat, bits};
    case 0x04:
    case 0x14:
      return {Sort::kString, bits};
    case 0x05:
      return {Sort::kTable, bits};
    case 0x06:
      return {Sort::kFunction, bits};
    case 0x16:
      return {Sort::kCFunction, bits};
    case 0x26:
      return {Sort::kCClosure, bits};
    case kUserdataTag:
      return {Sort::kUserdata, bits};
    case kThreadTag:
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
  return world_.has(address, State::kUsedBytes) && watched(address + kTag, 1)[0] == kThreadTag &&
         world_.has(world_.read(address + State::kG), State::kRegistry + kValueBytes) &&
         registry(address).sort == Sort::kTable;
}

bool Reader::is_live(Value object) const {
  return world_.has(object.bits, kValueBytes) &&
         decode(world_.read<uint8_t>(object.bits + kTag), 0).sort == object.sort;
}

Value Reader::registry(uint64_t state) const {
  return value_at(world_.read(state + State::kG) + State::kRegistry);
}

Value Reader::globals(uint64_t state) const {
  for (const Entry& entry : entries(registry(state))) {
    if (entry.key == Value{Sort::kInteger, kGlobalsIndex}) return entry.value;
  }
  return {};
}

// The first releases of 5.4 have it elsewhere, as they do their main thread.
Value Reader::metatable_of_strings(uint64_t state) const {
  const uint64_t shared = world_.read(state + State::kG);
  const uint64_t main = world_.read(shared + State::kMainthread);
  if (!world_.has(main, State::kUsedBytes) || world_.read(main + State::kG) != shared) return {};
  watched(shared + State::kStringMetatable, sizeof(uint64_t));
  const Value table{Sort::kTable, world_.read(shared + State::kStringMetatable)};
  return is_live(table) ? table : Value();
}

// Never in the first releases of 5.4.
bool Reader::is_main(uint64_t state) const {
  return world_.read(world_.read(state + State::kG) + State::kMainthread) == state;
}

std::string Reader::collector(uint64_t state) const {
  const uint64_t shared = world_.read(state + State::kG);
  const auto byte = [&](uint64_t offset) -> int { return world_.read<uint8_t>(shared + offset); };
  const char* const status = byte(Collector::kGcstp) != 0 ? "stopped and " : "";
  // A generational one works incrementally for a while, after it has freed too little.
  if (byte(Collector::kGckind) != 0 || world_.read(shared + Collector::kLastatomic) != 0) {
    return fmt::format("{}generational ({}, {})", status, byte(Collector::kGenminormul),
                       4 * byte(Collector::kGenmajormul));
  }
  return fmt::format("{}incremental ({}, {}, {})", status, 4 * byte(Collector::kGcpause),
                     4 * byte(Collector::kGcstepmul), byte(Collector::kGcstepsize));
}

std::vector<Entry> Reader::entries(Value table) const {
  const uint64_t at = table.bits;
  const BytesView header = watched(at, Table::kUsedBytes);
  uint64_t length = world_.read<uint32_t>(at + Table::kAlimit);
  if ((header[Table::kFlags] & Table::kAlimitIsNoSize) != 0 && length > 0)
    length = std::bit_ceil(length);
  std::vector<Entry> entries;
  const BytesView array =
      length > 0 ? watched(world_.read(at + Table::kArray), length * kValueBytes) : "";
  for (uint64_t i = 0; i < length; ++i) {
    const Value value = decode(&array[i * kValueBytes + kTag], &array[i * kValueBytes]);
    if (value.sort != Sort::kNil) entries.push_back({{Sort::kInteger, i + 1}, value});
  }
  const uint64_t nodes = world_.read(at + Table::kNode);
  if (!world_.has(nodes)) return entries;  // Tables with no hash part share a constant.
  const BytesView hashed = watched(nodes, Table::kNodeBytes << (header[Table::kLsizenode] & 31));
  for (uint64_t node = 0; node < hashed.size(); node += Table::kNodeBytes) {
    const Value value = decode(&hashed[node + kTag], &hashed[node]);
    if (value.sort != Sort::kNil)
      entries.push_back(
          {decode(&hashed[node + Table::kKeyTag], &hashed[node + Table::kKey]), value});
  }
  return entries;
}

Value Reader::metatable(Value object) const {
  const uint64_t at =
      object.bits + (object.sort == Sort::kTable ? Table::kMetatable : Udata::kMetatable);
  watched(at, sizeof at);
  const uint64_t table = world_.read(at);
  return table != 0 ? Value{Sort::kTable, table} : Value();
}

// A string never changes, but a step may free one and make another in its place.
std::string_view Reader::text(Value string) const {
  const uint64_t at = string.bits;
  const uint64_t length = world_.read<uint8_t>(at + kTag) == kShortString
                              ? world_.read<uint8_t>(at + String::kShrlen)
                              : world_.read(at + String::kLnglen);
  if (length > world_.world().size()) fail(Cause::kDamaged, "a Lua string is damaged");
  return watched(at, String::kContents + length).substr(String::kContents);
}

// A script that was stripped has no names, so its variables go by number.
std::string Reader::name_at(uint64_t address, uint64_t otherwise) const {
  const uint64_t string = world_.read(address);
  return string != 0 ? std::string(text({Sort::kString, string})) : std::to_string(otherwise);
}

std::vector<Variable> Reader::upvalues(Value object) const {
  const uint64_t at = object.bits;
  watched(at, Closure::kUpvalues);
  const bool is_userdata = object.sort == Sort::kUserdata;
  const uint64_t count = is_userdata ? world_.read<uint16_t>(at + Udata::kNuvalue)
                                     : world_.read<uint8_t>(at + Closure::kNupvalues);
  std::vector<Variable> variables;
  for (uint64_t i = 0; i < count; ++i) {
    if (object.sort != Sort::kFunction) {
      const uint64_t cell = at + (is_userdata ? Udata::kUv : Closure::kUpvalues) + i * kValueBytes;
      variables.push_back({std::to_string(i + 1), value_at(cell), cell});
      continue;
    }
    watched(at + Closure::kUpvalues + 8 * i, 8);
    const uint64_t upvalue = world_.read(at + Closure::kUpvalues + 8 * i);
    if (upvalue == 0) continue;
    watched(upvalue + Closure::kUpValV, 8);
    const uint64_t cell = world_.read(upvalue + Closure::kUpValV);
    const uint64_t names = world_.read(world_.read(at + Closure::kCode) + Proto::kUpvalues);
    variables.push_back({name_at(names + i * Proto::kUpvaldescBytes, i + 1), value_at(cell), cell});
  }
  return variables;
}

uint64_t Reader::c_function(Value closure) const {
  return closure.sort == Sort::kCFunction ? closure.bits
                                          : world_.read(closure.bits + Closure::kCode);
}

uint64_t Reader::code_hash(Value function) const {
  return hash_prototype(world_.read(function.bits + Closure::kCode), 0, nullptr);
}

std::multiset<uint64_t> Reader::code_hashes_within(Value function) const {
  std::multiset<uint64_t> all;
  hash_prototype(world_.read(function.bits + Closure::kCode), 0, &all);
  return all;
}

uint64_t Reader::hash_prototype(uint64_t prototype, int depth, std::multiset<uint64_t>* all) const {
  if (depth == kDeepestFunctions) fail(Cause::kDamaged, "a Lua function is damaged");
  const auto count = [&](uint64_t offset) -> uint64_t {
    return world_.read<uint32_t>(prototype + offset);
  };
  const auto array = [&](uint64_t offset) { return world_.read(prototype + offset); };
  const Reader unwatched(world_);
  uint64_t hash = mix(0, world_.bytes(prototype + Proto::kNumparams, 2));
  hash = mix(hash, world_.bytes(array(Proto::kCode), 4 * count(Proto::kSizecode)));
  for (uint64_t i = 0; i < count(Proto::kSizek); ++i) {
    const Value constant = unwatched.value_at(array(Proto::kK) + i * kValueBytes);
    hash = constant.sort == Sort::kString
               ? mix(hash, unwatched.text(constant))
               : mix(hash + constant.bits, "") + static_cast<int>(constant.sort);
  }
  for (uint64_t i = 0; i < count(Proto::kSizeupvalues); ++i)
    hash = mix(hash, unwatched.name_at(array(Proto::kUpvalues) + i * Proto::kUpvaldescBytes, i));
  for (uint64_t i = 0; i < count(Proto::kSizep); ++i)
    hash = mix(hash + hash_prototype(world_.read(array(Proto::kP) + 8 * i), depth + 1, all), "");
  if (all != nullptr) all->insert(hash);
  return hash;
}

Prototype Reader::prototype(Value function) const {
  return read_prototype(world_.read(function.bits + Closure::kCode), 0);
}

Prototype Reader::read_prototype(uint64_t prototype, int depth) const {
  if (depth == kDeepestFunctions) fail(Cause::kDamaged, "a Lua function is damaged");
  const auto count = [&](uint64_t offset) { return world_.read<uint32_t>(prototype + offset); };
  const auto array = [&](uint64_t offset) { return world_.read(prototype + offset); };
  Prototype read;
  for (uint64_t i = 0; i < count(Proto::kSizecode); ++i)
    read.instructions.push_back(world_.read<uint32_t>(array(Proto::kCode) + 4 * i));
  for (uint64_t i = 0; i < count(Proto::kSizek); ++i)
    read.constants.push_back(scalar(value_at(array(Proto::kK) + i * kValueBytes)));
  for (uint64_t i = 0; i < count(Proto::kSizeupvalues); ++i) {
    const uint64_t at = array(Proto::kUpvalues) + i * Proto::kUpvaldescBytes;
    read.upvalues.push_back({name_at(at, i + 1), world_.read<uint8_t>(at + Proto::kInstack) != 0,
                             world_.read<uint8_t>(at + Proto::kIdx)});
  }
  for (uint64_t i = 0; i < count(Proto::kSizep); ++i)
    read.inner.push_back(read_prototype(world_.read(array(Proto::kP) + 8 * i), depth + 1));
  return read;
}

std::pair<uint64_t, uint64_t> Reader::memory(Value userdata) const {
  const uint64_t at = userdata.bits;
  watched(at, Udata::kBareMemory);
  const uint64_t values = world_.read<uint16_t>(at + Udata::kNuvalue);
  const uint64_t begin =
      at + (values == 0 ? Udata::kBareMemory : Udata::kUv + values * kValueBytes);
  return {begin, world_.bytes(begin, world_.read(at + Udata::kLen)).size()};
}

std::vector<Variable> Reader::cells(uint64_t begin, uint64_t end) const {
  std::vector<Variable> numbered;
  for (uint64_t cell = begin; cell < end; cell += kValueBytes)
    numbered.push_back({std::to_string(numbered.size() + 1), value_at(cell), cell});
  return numbered;
}

// Where its caller put the function. One with varargs copies itself and its parameters above them.
uint64_t Reader::start_of(uint64_t call) const {
  const uint64_t base = world_.read(call + CallInfo::kFunc);
  const Value function = value_at(base);
  if (function.sort != Sort::kFunction) return base;
  const uint64_t prototype = world_.read(function.bits + Closure::kCode);
  if (world_.read<uint8_t>(prototype + Proto::kIsVararg) == 0) return base;
  return base - kValueBytes * (1 + world_.read<uint8_t>(prototype + Proto::kNumparams) +
                               world_.read<uint32_t>(call + CallInfo::kNextraargs));
}

// `end` is where the next call starts, or zero if the thread will never go on.
Frame Reader::frame_of(uint64_t call, uint64_t end) const {
  const uint64_t base = world_.read(call + CallInfo::kFunc);
  Frame frame{value_at(base)};
  if (frame.function.sort != Sort::kFunction) {
    frame.temporaries = cells(base + kValueBytes, end);
    return frame;
  }
  const uint64_t prototype = world_.read(frame.function.bits + Closure::kCode);
  frame.position =
      (world_.read(call + CallInfo::kSavedpc) - world_.read(prototype + Proto::kCode)) / 4 - 1;
  for (uint64_t i = 0; i < world_.read<uint32_t>(prototype + Proto::kSizelocvars); ++i) {
    const uint64_t local = world_.read(prototype + Proto::kLocvars) + i * Proto::kLocVarBytes;
    if (frame.position < world_.read<uint32_t>(local + Proto::kStartpc) ||
        frame.position >= world_.read<uint32_t>(local + Proto::kEndpc)) {
      continue;
    }
    const uint64_t cell = base + (frame.locals.size() + 1) * kValueBytes;
    frame.locals.push_back({name_at(local, i), value_at(cell), cell});
  }
  if (end == 0) return frame;
  frame.varargs = cells(
      start_of(call) + kValueBytes * (1 + world_.read<uint8_t>(prototype + Proto::kNumparams)),
      base);
  // A metamethod is called from above all the registers, of which some are stale.
  const auto instruction = world_.read<uint32_t>(world_.read(call + CallInfo::kSavedpc) - 4);
  if ((instruction & 0x7f) == kOpCall) {
    frame.temporaries = cells(base + (frame.locals.size() + 1) * kValueBytes,
                              base + ((instruction >> 7 & 0xff) + 1) * kValueBytes);
  }
  return frame;
}

bool Reader::is_dead(Value thread) const {
  const auto status = static_cast<uint8_t>(watched(thread.bits, State::kUsedBytes)[State::kStatus]);
  if (status != 0) return status != kYielded;
  const uint64_t call = world_.read(thread.bits + State::kCi);
  if (world_.read(call + CallInfo::kPrevious) != 0 ||
      world_.read(thread.bits + State::kTop) != world_.read(call + CallInfo::kFunc) + kValueBytes)
    return false;
  return std::ranges::none_of(entries(registry(thread.bits)), [&](const Entry& entry) {
    return entry.key == Value{Sort::kInteger, kMainThreadIndex} && entry.value == thread;
  });
}

std::vector<Frame> Reader::frames(Value thread) const {
  watched(thread.bits, State::kUsedBytes);
  std::vector<Frame> frames;
  const uint64_t top = world_.read(thread.bits + State::kTop);
  uint64_t end = world_.read<uint8_t>(thread.bits + State::kStatus) == kYielded ? top : 0;
  for (uint64_t call = world_.read(thread.bits + State::kCi);;) {
    watched(call, CallInfo::kBytes);
    const uint64_t previous = world_.read(call + CallInfo::kPrevious);
    if (previous == 0) break;
    if (frames.size() == kMostFrames) fail(Cause::kDamaged, "a Lua thread is damaged");
    frames.push_back(frame_of(call, end));
    if (end != 0) end = start_of(call);
    call = previous;
  }
  std::ranges::reverse(frames);
  if (!frames.empty()) return frames;
  frames.emplace_back().locals = cells(world_.read(thread.bits + State::kStack) + kValueBytes, top);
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
      const uint64_t prototype = world_.read(value.bits + Closure::kCode);
      return fmt::format("function at {:.40}:{}", name_at(prototype + Proto::kSource, 0),
                         world_.read<int32_t>(prototype + Proto::kLinedefined));
    }
    default: {
      const elf::Symbol* code = world_.program().file().symbol_at(c_function(value));
      return "function " + (code != nullptr ? display_name(*code) : "in C");
    }
  }
}

bool is_userdata(const WorldView& world, uint64_t payload) {
  return world.read<uint8_t>(payload + kTag) == kUserdataTag;
}

}  // namespace tickrec::types::lua
