#include "state/scripts/live_state.hpp"

#include <bit>

#include "base/error.hpp"
#include "state/types/heap_blocks.hpp"
#include "state/types/lua_state.hpp"

namespace tickrec::scripts {
namespace {

using layout::Header;
using layout::Node;
using layout::Prototype;
using layout::State;
using layout::Value;

constexpr uint64_t kMarks = offsetof(Header, marks);

uint32_t hash_of(std::string_view text, uint32_t seed) {
  uint32_t hash = seed ^ static_cast<uint32_t>(text.size());
  for (size_t i = text.size(); i-- > 0;)
    hash ^= (hash << 5) + (hash >> 2) + static_cast<uint8_t>(text[i]);
  return hash;
}

// Each key that can is in the node of its hash, and the others are in a chain from that node.
std::vector<Node> hash_table_of(const std::vector<std::pair<uint32_t, Node>>& entries) {
  std::vector<Node> nodes(std::bit_ceil(entries.size()));
  std::vector<std::pair<size_t, Node>> displaced;
  for (auto [hash, node] : entries) {
    const size_t home = hash % nodes.size();
    node.next = 0;
    if (nodes[home].key().is_nil()) {
      nodes[home] = node;
    } else {
      displaced.emplace_back(home, node);
    }
  }
  size_t free = 0;
  for (auto [home, node] : displaced) {
    while (!nodes[free].key().is_nil()) ++free;
    if (nodes[home].next != 0) node.next = static_cast<int32_t>(home + nodes[home].next - free);
    nodes[home].next = static_cast<int32_t>(free - home);
    nodes[free] = node;
  }
  return nodes;
}

// Where an object is linked into the collector's list of those that it has yet to look into.
std::optional<uint64_t> grey_link_of(const types::WorldView& world, uint64_t object) {
  switch (world.read<Header>(object).tag) {
    case layout::kTable:
      return object + offsetof(layout::Table, next_grey);
    case layout::kClosure:
    case layout::kCClosure:
      return object + offsetof(layout::Closure, next_grey);
    case layout::kThread:
      return object + offsetof(layout::Thread, next_grey);
    case layout::kPrototype:
      return object + offsetof(Prototype, next_grey);
    case layout::kUserdata:
      if (world.read<layout::Userdata>(object).value_count == 0) return std::nullopt;
      return object + offsetof(layout::Userdata, next_grey);
    default:
      return std::nullopt;
  }
}

}  // namespace

std::vector<uint64_t> nodes_of(const types::WorldView& world, const layout::Table& table) {
  std::vector<uint64_t> nodes;
  if (!world.has(table.nodes)) return nodes;
  const uint64_t bytes = world.bytes(table.nodes, sizeof(Node) << (table.log2_nodes & 31)).size();
  for (uint64_t offset = 0; offset < bytes; offset += sizeof(Node))
    nodes.push_back(table.nodes + offset);
  return nodes;
}

std::vector<uint64_t> LiveState::find_all(const types::WorldView& world) {
  using layout::Thread;
  std::vector<uint64_t> states;
  const types::lua::Reader reader(world);
  types::for_each_word(world, ingame::kWorldAddress, world.world().size(),
                       [&](uint64_t address, uint64_t value) {
                         const uint64_t thread = address - offsetof(Thread, state);
                         if (value == thread + Thread::kBytes && reader.is_state(thread))
                           states.push_back(value);
                       });
  return states;
}

bool LiveState::can_be_changed() const {
  const State shared = state();
  if (shared.main_thread != state_ - layout::Thread::kBytes) return false;
  const types::HeapBlocks blocks(world_);
  return blocks.at(shared.out_of_memory_text) && blocks.at(shared.registry.bits) &&
         world_.read<layout::String>(shared.out_of_memory_text).hash ==
             hash_of(text_of(shared.out_of_memory_text), shared.seed);
}

ReadBytes LiveState::reader() const {
  return [this](uint64_t address, uint64_t size) { return world_.bytes(address, size); };
}

std::vector<uint64_t> LiveState::cells_of(uint64_t closure) const {
  std::vector<uint64_t> cells(world_.read<layout::Closure>(closure).upvalue_count);
  for (size_t i = 0; i < cells.size(); ++i)
    cells[i] = world_.read(closure + sizeof(layout::Closure) + i * sizeof(uint64_t));
  return cells;
}

std::optional<uint64_t> LiveState::node_of(uint64_t table, std::string_view key) const {
  for (const uint64_t address : nodes_of(world_, world_.read<layout::Table>(table))) {
    const auto node = world_.read<Node>(address);
    const bool has_text = node.key().is(layout::kShortString) || node.key().is(layout::kLongString);
    if (!node.value().is_nil() && has_text && text_of(node.key_bits) == key) return address;
  }
  return std::nullopt;
}

Value LiveState::field_of(uint64_t table, std::string_view key) const {
  const std::optional<uint64_t> node = node_of(table, key);
  return node ? world_.read<Node>(*node).value() : Value();
}

// It is left out of the collector's count of bytes, which would otherwise start a cycle earlier.
template <typename Object>
uint64_t LiveState::make(layout::Tag tag, Object object, uint64_t more_bytes) {
  const uint64_t address = world_.allocate(sizeof object + more_bytes);
  const State shared = state();
  object.header = {shared.objects, tag, static_cast<uint8_t>(shared.white & Header::kWhites)};
  world_.write(address, object);
  world_.write(state_ + offsetof(State, objects), address);
  return address;
}

uint64_t LiveState::make_string(std::string_view text) {
  using layout::String;
  const State shared = state();
  const auto make_with = [&](layout::Tag tag, const String& start) {
    const uint64_t string = make(tag, start, text.size() + 1);
    world_.write_bytes(string + sizeof(String), text);
    return string;
  };
  if (text.size() > String::kLongestShort) {
    return make_with(
        layout::kLongString,
        {.short_length = 0xff, .hash = shared.seed, .long_length_or_next = text.size()});
  }
  const uint32_t hash = hash_of(text, shared.seed);
  const uint64_t chain =
      shared.string_chains + (hash & (shared.chain_count - 1)) * sizeof(uint64_t);
  uint64_t string = world_.read(chain);
  for (uint64_t count = 0; string != 0; string = world_.read<String>(string).long_length_or_next) {
    if (++count > world_.world().size()) fail(Cause::kDamaged, "Lua's strings are damaged");
    if (text_of(string) != text) continue;
    // One that has the other white is dead, and waits to be swept.
    const auto marks = world_.read<uint8_t>(string + kMarks);
    if ((marks & Header::kWhites & ~shared.white) != 0)
      world_.write<uint8_t>(string + kMarks, marks ^ Header::kWhites);
    return string;
  }
  string = make_with(layout::kShortString, {.short_length = static_cast<uint8_t>(text.size()),
                                            .hash = hash,
                                            .long_length_or_next = world_.read(chain)});
  world_.write(chain, string);
  return string;
}

Value LiveState::make_value(const Function::Constant& constant) {
  const Value value{constant.bits, constant.tag};
  return value.is_collectable() ? Value{make_string(constant.text), constant.tag} : value;
}

uint64_t LiveState::make_cell() {
  const uint64_t cell = make(layout::kCell, layout::Cell());
  world_.write(cell + offsetof(layout::Cell, place), cell + offsetof(layout::Cell, closed));
  return cell;
}

uint64_t LiveState::make_closure(size_t upvalue_count) {
  return make(layout::kClosure,
              layout::Closure{.upvalue_count = static_cast<uint8_t>(upvalue_count)},
              upvalue_count * sizeof(uint64_t));
}

uint64_t LiveState::make_prototype(const Function& function, uint64_t source, uint64_t kept) {
  std::vector<Value> constants;
  for (const auto& constant : function.code.constants) constants.push_back(make_value(constant));
  std::vector<Prototype::Upvalue> upvalues;
  for (const auto& one : function.upvalues)
    upvalues.push_back({make_string(one.name), one.is_register, one.index, one.kind});
  std::vector<Prototype::Local> locals;
  for (const auto& one : function.locals)
    locals.push_back({make_string(one.name), one.begin, one.end});
  std::vector<uint64_t> inner;
  for (const Function& one : function.inner) inner.push_back(make_prototype(one, source, 0));
  if (kept != 0) inner.push_back(kept);  // No instruction makes a closure of it.

  const auto count = [](const auto& values) { return static_cast<uint32_t>(values.size()); };
  const Function::Lines& lines = function.lines;
  return make(layout::kPrototype,
              Prototype{.parameters = function.code.parameters,
                        .is_vararg = function.code.is_vararg,
                        .registers = function.code.registers,
                        .upvalue_count = count(upvalues),
                        .constant_count = count(constants),
                        .instruction_count = count(function.code.instructions),
                        .line_count = count(lines.relative),
                        .inner_count = count(inner),
                        .local_count = count(locals),
                        .absolute_line_count = static_cast<uint32_t>(lines.absolute.size() /
                                                                     Prototype::kAbsoluteLineBytes),
                        .first_line = lines.first,
                        .last_line = lines.last,
                        .constants = world_.store(constants),
                        .instructions = world_.store(function.code.instructions),
                        .inner = world_.store(inner),
                        .upvalues = world_.store(upvalues),
                        .lines = world_.store(lines.relative),
                        .absolute_lines = world_.store(lines.absolute),
                        .locals = world_.store(locals),
                        .source = source});
}

// A prototype, since no script can look into one.
uint64_t LiveState::make_keeper(const std::vector<uint64_t>& prototypes,
                                const std::vector<uint64_t>& closures) {
  std::vector<Value> constants;
  for (const uint64_t closure : closures) constants.push_back(Value::of(layout::kClosure, closure));
  return make(layout::kPrototype,
              Prototype{.constant_count = static_cast<uint32_t>(constants.size()),
                        .inner_count = static_cast<uint32_t>(prototypes.size()),
                        .constants = world_.store(constants),
                        .inner = world_.store(prototypes)});
}

void LiveState::set_value(uint64_t holder, uint64_t place, Value value) {
  world_.write(place + offsetof(Value, bits), value.bits);
  world_.write(place + offsetof(Value, tag), value.tag);
  if (value.is_collectable()) note_reference(holder, value.bits);
}

void LiveState::set_closure(uint64_t closure, uint64_t prototype,
                            const std::vector<uint64_t>& cells) {
  auto start = world_.read<layout::Closure>(closure);
  TICKREC_ASSERT(cells.size() <= start.upvalue_count);
  start.upvalue_count = cells.size();
  start.code = prototype;
  world_.write(closure, start);
  note_reference(closure, prototype);
  for (size_t i = 0; i < cells.size(); ++i) {
    world_.write(closure + sizeof start + i * sizeof(uint64_t), cells[i]);
    note_reference(closure, cells[i]);
  }
}

bool LiveState::set_field(uint64_t table, std::string_view key, Value value) {
  if (const std::optional<uint64_t> node = node_of(table, key)) {
    set_value(table, *node, value.is_nil() ? Value{0, layout::kEmpty} : value);
    return true;
  }
  if (key.size() > layout::String::kLongestShort) return false;
  auto start = world_.read<layout::Table>(table);
  const Value name = Value::of(layout::kShortString, make_string(key));
  std::vector<std::pair<uint32_t, Node>> entries;
  const auto add = [&](const Node& node) {
    entries.emplace_back(world_.read<layout::String>(node.key_bits).hash, node);
  };
  for (const uint64_t address : nodes_of(world_, start)) {
    const auto node = world_.read<Node>(address);
    if (node.value().is_nil()) continue;
    if (node.key_tag != name.tag) return false;  // Releases of 5.4 hash other keys differently.
    add(node);
  }
  add({.bits = value.bits, .tag = value.tag, .key_tag = name.tag, .key_bits = name.bits});
  const std::vector<Node> nodes = hash_table_of(entries);
  start.flags &= ~layout::Table::kAbsentMetamethods;
  start.log2_nodes = std::countr_zero(nodes.size());
  start.nodes = world_.store(nodes);  // To free the old ones would move the game's next blocks.
  start.last_free = start.nodes + nodes.size() * sizeof(Node);
  world_.write(table, start);
  note_reference(table, name.bits);
  if (value.is_collectable()) note_reference(table, value.bits);
  return true;
}

void LiveState::set_lines(uint64_t prototype, const Function::Lines& lines) {
  auto start = world_.read<Prototype>(prototype);
  TICKREC_ASSERT(lines.relative.size() == start.line_count &&
                 lines.absolute.size() ==
                     start.absolute_line_count * Prototype::kAbsoluteLineBytes);
  start.first_line = lines.first;
  start.last_line = lines.last;
  world_.write(prototype, start);
  world_.write_bytes(start.lines, lines.relative);
  world_.write_bytes(start.absolute_lines, lines.absolute);
}

// While the collector marks, nothing that it is done with may lead to what it has not seen.
void LiveState::note_reference(uint64_t holder, uint64_t object) {
  const auto marks = world_.read<uint8_t>(holder + kMarks);
  if ((marks & Header::kBlack) == 0 || state().phase > State::kLastMarkingPhase ||
      (world_.read<uint8_t>(object + kMarks) & Header::kWhites) == 0)
    return;
  mark(object);
  if ((marks & Header::kAge) < Header::kFirstOldAge) return;
  const uint8_t others = world_.read<uint8_t>(object + kMarks) & ~Header::kAge;
  world_.write<uint8_t>(object + kMarks, others | Header::kFirstOldAge);
}

void LiveState::mark(uint64_t object) {
  const auto header = world_.read<Header>(object);
  if ((header.marks & Header::kWhites) == 0) return;
  const uint8_t grey = header.marks & ~Header::kWhites;
  world_.write<uint8_t>(object + kMarks, grey | Header::kBlack);
  if (const std::optional<uint64_t> link = grey_link_of(world_, object)) {
    world_.write(object + kMarks, grey);
    world_.write(*link, state().grey);
    world_.write(state_ + offsetof(State, grey), object);
  } else if (header.tag == layout::kCell) {
    if (place_of(object) != object + offsetof(layout::Cell, closed))
      world_.write(object + kMarks, grey);
    if (const Value value = value_in(object); value.is_collectable()) mark(value.bits);
  } else if (header.tag == layout::kUserdata) {
    if (const uint64_t table = world_.read<layout::Userdata>(object).metatable) mark(table);
  }
}

}  // namespace tickrec::scripts
