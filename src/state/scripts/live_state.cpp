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

// As the collector counts it. A keeper's `local_count` is the negative number that it takes off.
int64_t work_for(const Prototype& prototype) {
  return int64_t{1} + prototype.constant_count + prototype.upvalue_count + prototype.inner_count +
         static_cast<int32_t>(prototype.local_count);
}

uint32_t hash_of(std::string_view text, uint32_t seed) {
  uint32_t hash = seed ^ static_cast<uint32_t>(text.size());
  for (size_t i = text.size(); i-- > 0;)
    hash ^= (hash << 5) + (hash >> 2) + static_cast<uint8_t>(text[i]);
  return hash;
}

// Each key that can is in the node of its hash, and the others are in a chain from that node.
std::vector<Node> hash_table_of(const std::vector<std::pair<uint32_t, Node>>& entries,
                                size_t least_size) {
  std::vector<Node> nodes(std::bit_ceil(std::max(entries.size(), least_size)));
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

// They are swept last, just before the main thread, unless the list is in the order of ages.
uint64_t LiveState::find_link_to_new() const {
  const State shared = state();
  uint64_t link = state_ + offsetof(State, objects);
  for (uint64_t count = 0;
       shared.is_generational == 0 && world_.read(link) != shared.main_thread;) {
    if (++count > world_.world().size()) fail(Cause::kDamaged, "Lua's list of objects is damaged");
    link = world_.read(link) + offsetof(Header, next);
  }
  return link;
}

// It is left out of the collector's count of bytes, which would otherwise start a cycle earlier.
template <typename Object>
uint64_t LiveState::make(layout::Tag tag, Object object, uint64_t more_bytes) {
  const uint64_t address = world_.allocate(sizeof object + more_bytes);
  const State shared = state();
  if (link_to_new_ == 0) link_to_new_ = find_link_to_new();
  object.header = {world_.read(link_to_new_), tag,
                   static_cast<uint8_t>(shared.white & Header::kWhites)};
  world_.write(address, object);
  world_.write(link_to_new_, address);
  made_.insert(address);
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

uint64_t LiveState::make_prototype(const Function& function, uint64_t source) {
  const uint64_t prototype = make(layout::kPrototype, Prototype{.source = source});
  std::vector<uint64_t> inner;
  for (const Function& one : function.inner) inner.push_back(make_prototype(one, source));
  replace_body(prototype, function, std::move(inner));
  discount_work(prototype, work_for({}));
  return prototype;
}

std::vector<uint64_t> LiveState::objects_in(const Prototype& prototype) const {
  std::vector<uint64_t> objects;
  for (uint64_t i = 0; i < prototype.constant_count; ++i) {
    const auto constant = world_.read<Value>(prototype.constants + i * sizeof(Value));
    if (constant.is_collectable()) objects.push_back(constant.bits);
  }
  for (uint64_t i = 0; i < prototype.upvalue_count; ++i)
    objects.push_back(world_.read(prototype.upvalues + i * sizeof(Prototype::Upvalue)));
  for (uint64_t i = 0; i < prototype.local_count && !prototype.is_keeper(); ++i)
    objects.push_back(world_.read(prototype.locals + i * sizeof(Prototype::Local)));
  for (uint64_t i = 0; i < prototype.inner_count; ++i)
    objects.push_back(world_.read(prototype.inner + i * sizeof(uint64_t)));
  return objects;
}

// The old arrays are not freed, which would move the game's next blocks too.
void LiveState::replace_body(uint64_t prototype, const Function& function,
                             std::vector<uint64_t> inner) {
  const auto old = world_.read<Prototype>(prototype);
  std::vector<Value> constants;
  for (const auto& constant : function.code.constants) constants.push_back(make_value(constant));
  std::vector<Prototype::Upvalue> upvalues;
  for (const auto& one : function.upvalues)
    upvalues.push_back({make_string(one.name), one.is_register, one.index, one.kind});
  std::vector<Prototype::Local> locals;
  for (const auto& one : function.locals)
    locals.push_back({make_string(one.name), one.begin, one.end});
  const uint64_t keeper = make(layout::kPrototype, Prototype());
  inner.push_back(keeper);  // No instruction makes a closure of it, and no script can look into it.

  const auto count = [](const auto& values) { return static_cast<uint32_t>(values.size()); };
  const Function::Lines& lines = function.lines;
  const Prototype now{.header = world_.read<Header>(prototype),
                      .parameters = function.code.parameters,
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
                      .source = old.source,
                      .next_grey = old.next_grey};
  world_.write(prototype, now);

  std::vector<Value> kept;
  for (const uint64_t object : objects_in(old))
    kept.push_back(Value::of(world_.read<Header>(object).tag, object));
  kept.resize(work_for(old));  // So that there is never work to add.
  auto start = world_.read<Prototype>(keeper);
  start.constant_count = count(kept);
  start.constants = world_.store(kept);
  world_.write(keeper, start);
  discount_work(prototype, work_for(now) + work_for(start) - work_for(old));
  for (const uint64_t object : objects_in(now)) note_reference(prototype, object);
}

uint64_t LiveState::keeper_of(uint64_t prototype) const {
  const uint64_t keeper = objects_in(world_.read<Prototype>(prototype)).back();
  TICKREC_ASSERT(world_.read<Prototype>(keeper).is_keeper());
  return keeper;
}

void LiveState::keep_alive(uint64_t prototype, uint64_t object) {
  const uint64_t keeper = keeper_of(prototype);
  auto start = world_.read<Prototype>(keeper);
  Bytes kept(world_.bytes(start.constants, start.constant_count++ * sizeof(Value)));
  ByteWriter(kept).fixed(Value::of(world_.read<Header>(object).tag, object));
  start.constants = world_.store(kept);
  world_.write(keeper, start);
  discount_work(prototype, 1);
  note_reference(keeper, object);
}

void LiveState::discount_work(uint64_t prototype, int64_t work) {
  const uint64_t count = keeper_of(prototype) + offsetof(Prototype, local_count);
  world_.write<int32_t>(count, std::min<int64_t>(world_.read<int32_t>(count) - work, 0));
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
  const std::vector<Node> nodes = hash_table_of(entries, nodes_of(world_, start).size());
  start.flags &= ~layout::Table::kAbsentMetamethods;
  start.log2_nodes = std::countr_zero(nodes.size());
  start.nodes = world_.store(nodes);  // To free the old ones would move the game's next blocks.
  start.last_free = start.nodes + nodes.size() * sizeof(Node);
  world_.write(table, start);
  note_reference(table, name.bits);
  if (value.is_collectable()) note_reference(table, value.bits);
  return true;
}

void LiveState::move_in_source(uint64_t prototype, const Function& function) {
  const Function::Lines& lines = function.lines;
  auto start = world_.read<Prototype>(prototype);
  TICKREC_ASSERT(lines.relative.size() == start.line_count &&
                 lines.absolute.size() ==
                     start.absolute_line_count * Prototype::kAbsoluteLineBytes);
  start.first_line = lines.first;
  start.last_line = lines.last;
  world_.write(prototype, start);
  world_.write_bytes(start.lines, lines.relative);
  world_.write_bytes(start.absolute_lines, lines.absolute);
  for (uint64_t address = start.upvalues; const Function::Upvalue& one : function.upvalues) {
    world_.write(address,
                 Prototype::Upvalue{world_.read(address), one.is_register, one.index, one.kind});
    address += sizeof(Prototype::Upvalue);
  }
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
  if (header.tag == layout::kPrototype) {  // It is new, and is to be no work in this cycle.
    const auto prototype = world_.read<Prototype>(object);
    if (prototype.source != 0) mark(prototype.source);
    for (const uint64_t inner : objects_in(prototype)) mark(inner);
  } else if (header.tag == layout::kClosure && made_.contains(object)) {
    if (const uint64_t code = world_.read<layout::Closure>(object).code) mark(code);
    for (const uint64_t cell : cells_of(object)) {
      if (cell != 0) mark(cell);
    }
  } else if (const std::optional<uint64_t> link = grey_link_of(world_, object)) {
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
