#include "state/compare/lua_comparer.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "base/text.hpp"
#include "state/scripts/waiting_calls.hpp"
#include "state/types/fingerprint.hpp"
#include "state/types/lua_layout.hpp"

namespace tickrec::types {
namespace {

using lua::Sort;
using lua::Value;

// Each is looked at after every step.
constexpr size_t kMostDefinitions = 1000;
// Lua's allocator gives an object no less, and its first bytes are the collector's.
constexpr uint64_t kIdentityBytes = 8;
// Lua's own library puts it in the registry when it first builds a long text.
constexpr std::string_view kBufferMetatable = "_UBOX*";
constexpr const char* kMayBeAVersion = "it is another function, or another version of the same";

}  // namespace

LuaComparer::LuaComparer(Walk& walk, const ComparisonOptions& options)
    : walk_(walk),
      readers_(for_both([&](Side side) {
        return lua::Reader(walk.worlds[side], [&walk, side](uint64_t address, uint64_t size) {
          walk.graph.reads(address, size);
          walk.graph.compares_from(side, address);
        });
      })),
      unwatched_(walk.worlds[kOriginal]),
      had_scripts_swapped_(options.had_scripts_swapped),
      minds_orders_(options.minds_orders),
      minds_mixed_orders_(options.minds_mixed_orders) {
  if (had_scripts_swapped_)
    walk.is_luas_own = [this](uint64_t payload) { return is_luas_own(payload); };
}

bool LuaComparer::is_luas_own(uint64_t payload) {
  return std::ranges::any_of(states_, [&](const Both<uint64_t>& threads) {
    const auto [blocks, is_new] = own_blocks_.try_emplace(threads[kOriginal]);
    if (is_new && unwatched_.is_state(blocks->first)) {
      blocks->second = unwatched_.own_blocks(blocks->first);
      std::ranges::sort(blocks->second, {}, &lua::OwnBlock::payload);
    }
    return std::ranges::binary_search(blocks->second, payload, {}, &lua::OwnBlock::payload);
  });
}

void LuaComparer::compare(const Part& part) {
  if (part.form == Part::Form::kUpvalue) return compare_sharing(part);
  if (part.form == Part::Form::kLuaLeftovers)
    return compare_leftovers({part.at[kOriginal], part.at[kPatched]});
  if (part.form == Part::Form::kLuaNamesakes)
    return compare_namesakes(
        for_both([&](Side side) { return Value{Sort::kTable, part.at[side]}; }));
  const auto sort = static_cast<Sort>(part.count);
  const auto objects = for_both([&](Side side) { return Value{sort, part.at[side]}; });
  // An object that Lua has freed leads nowhere. One that it has replaced may not be what it was.
  for (const Side side : kSides) walk_.graph.reads(part.at[side], 2 * kIdentityBytes);
  if (!readers_[kOriginal].is_live(objects[kOriginal]) ||
      !readers_[kPatched].is_live(objects[kPatched]))
    return walk_.is_unsettled("it has been collected", [] { return Both<std::string>(); });
  // Two closures of one function are told apart by their upvalues.
  if (const auto rival = objects[kOriginal].is_function() ? std::nullopt : rival_of(objects)) {
    const Walk::Within guessed(
        walk_, *rival == Standing::kDoubtful ? "which object is which was only guessed" : nullptr);
    return walk_.differs(part.at[kOriginal], [&] {
      return Both<std::string>{texts_of(objects)[kOriginal],
                               "another " + texts_of(objects)[kPatched]};
    });
  }
  walk_.graph.claim(walk_.id(), {kIdentityBytes, kIdentityBytes});
  switch (sort) {
    case Sort::kThread:
      return compare_thread(objects);
    case Sort::kTable:
      return compare_table(objects);
    case Sort::kUserdata:
      return compare_userdata(objects);
    default:
      return compare_function(objects);
  }
}

bool LuaComparer::expect_end() {
  is_last_ = true;
  return has_put_off_values_;
}

// The best standing of a part that pairs one of them with another object.
std::optional<Standing> LuaComparer::rival_of(Both<Value> objects) const {
  std::optional<Standing> found;
  for (const Side side : kSides) {
    walk_.graph.for_each_claim(side, objects[side].bits, 1, [&](PartGraph::Id id) {
      const Part& other = walk_.graph.part(id);
      if (other.form == Part::Form::kLua &&
          other.at != Both<uint64_t>{objects[kOriginal].bits, objects[kPatched].bits})
        found = std::min(found.value_or(other.standing), other.standing);
    });
  }
  return found;
}

void LuaComparer::compare_thread(Both<Value> threads) {
  const auto globals =
      for_both([&](Side side) { return readers_[side].globals(threads[side].bits); });
  globals_.insert(globals[kOriginal].bits);
  compare_slot({}, globals);
  if (unwatched_.is_main(threads[kOriginal].bits)) {
    const Both<uint64_t> state{threads[kOriginal].bits, threads[kPatched].bits};
    states_.insert(state);
    auto collectors = for_both([&](Side side) { return readers_[side].collector(state[side]); });
    if (minds_orders_ && collectors[kOriginal] != collectors[kPatched])
      walk_.is_unsettled("its collector has other settings", [&] { return collectors; });
    walk_.leads_to({.form = Part::Form::kLuaLeftovers, .at = state}, Walk::Stage::kBytes);
  }
  const auto is_dead = for_both([&](Side side) { return readers_[side].is_dead(threads[side]); });
  if (is_dead[kOriginal] == is_dead[kPatched]) {
    compare_frames(for_both([&](Side side) { return readers_[side].frames(threads[side]); }));
  } else {
    const Walk::Within status(walk_, PathPart{"(status)"});
    walk_.differs(threads[kOriginal].bits, [&] {
      return for_both([&](Side side) { return std::string(is_dead[side] ? "dead" : "suspended"); });
    });
  }
  // Later, so that a table's path is by way of the globals if it has one.
  const auto compare_later = [&](std::string_view name, auto table_of) {
    const Walk::Within within(walk_, PathPart{name});
    const auto tables =
        for_both([&](Side side) { return (readers_[side].*table_of)(threads[side].bits); });
    if (tables[kOriginal].sort != Sort::kTable || tables[kPatched].sort != Sort::kTable)
      return compare_slot({}, tables);
    walk_.leads_to({.form = Part::Form::kLua,
                    .at = {tables[kOriginal].bits, tables[kPatched].bits},
                    .count = static_cast<uint64_t>(Sort::kTable)},
                   Walk::Stage::kWholeBlock);
  };
  compare_later("(registry)", &lua::Reader::registry);
  compare_later("(metatable of strings)", &lua::Reader::metatable_of_strings);
}

void LuaComparer::compare_frames(const Both<std::vector<lua::Frame>>& frames) {
  const Walk::Within stack(walk_, PathPart{"(stack)"});
  const auto counts = [&] {
    return for_both([&](Side side) { return fmt::format("{} calls", frames[side].size()); });
  };
  const uint64_t address = walk_.graph.part(walk_.id()).at[kOriginal];
  if (frames[kOriginal].size() != frames[kPatched].size())
    return walk_.is_unsettled("it is suspended in other calls", counts);
  for (size_t i = 0; i < frames[kOriginal].size(); ++i) {
    const Walk::Within call(walk_, PathPart{.index = static_cast<int64_t>(i)});
    const lua::Frame& original = frames[kOriginal][i];
    const lua::Frame& patched = frames[kPatched][i];
    compare_slot({}, {original.function, patched.function});
    compare_variables({original.locals, patched.locals});
    const bool is_same_code = original.function.sort == Sort::kFunction &&
                              patched.function.sort == Sort::kFunction &&
                              readers_[kOriginal].code_hash(original.function) ==
                                  readers_[kPatched].code_hash(patched.function);
    if (is_same_code && original.position != patched.position) {
      walk_.differs(address, [&] {
        return Both<std::string>{fmt::format("at instruction {}", original.position),
                                 fmt::format("at instruction {}", patched.position)};
      });
    }
    // Other code may keep other things in the same places. What those do shows when it goes on.
    const bool is_edited = original.function.sort == Sort::kFunction && !is_same_code;
    const bool keeps_varargs = original.varargs.size() == patched.varargs.size();
    if (keeps_varargs) compare_unnamed("(varargs)", {original.varargs, patched.varargs});
    if (is_edited && !is_last_) {
      has_put_off_values_ = true;
      continue;
    }
    const Walk::Within edited(
        walk_, is_edited ? "it still waits in a function that the patch edits" : nullptr);
    if (is_edited && !waits_alike(original, patched))
      walk_.is_unsettled("it may wait at another place in a function that the patch edits",
                         [] { return Both<std::string>(); });
    if (!keeps_varargs) compare_unnamed("(varargs)", {original.varargs, patched.varargs});
    compare_unnamed("(temporaries)", {original.temporaries, patched.temporaries});
  }
}

scripts::Function LuaComparer::code_of(Side side, Value function) const {
  return scripts::read_function(
      [&](uint64_t address, uint64_t size) { return walk_.worlds[side].bytes(address, size); },
      readers_[side].prototype(function));
}

const scripts::Edits& LuaComparer::edits() {
  if (!edits_) edits_.emplace(walk_.builds.program(kOriginal), walk_.builds.program(kPatched));
  return *edits_;
}

bool LuaComparer::waits_alike(const lua::Frame& original, const lua::Frame& patched) const {
  if (patched.function.sort != Sort::kFunction) return false;
  return scripts::is_same_call(code_of(kOriginal, original.function), original.position,
                               code_of(kPatched, patched.function), patched.position);
}

void LuaComparer::compare_unnamed(std::string_view name,
                                  const Both<std::vector<lua::Variable>>& values) {
  const Walk::Within within(walk_, PathPart{name});
  if (values[kOriginal].size() == values[kPatched].size()) return compare_variables(values);
  const auto counts = [&] {
    return for_both([&](Side side) { return fmt::format("{} values", values[side].size()); });
  };
  walk_.differs(walk_.graph.part(walk_.id()).at[kOriginal] + 1, counts);
}

// An object that is a key is known by the numbers and strings that it holds.
uint64_t LuaComparer::fingerprint_of_key(Side side, Value key) const {
  const lua::Reader& reader = readers_[side];
  const auto sort = static_cast<uint64_t>(key.sort);
  if (key.sort == Sort::kString) return std::hash<std::string_view>()(reader.text(key));
  if (key.sort == Sort::kInteger) return key.bits;  // So that a list is in order already.
  if (key.sort < Sort::kString) return mix(sort, key.bits);
  uint64_t sum = mix(sort, 0);
  if (key.sort == Sort::kTable) {
    for (const auto& [name, value] : reader.entries(key)) {
      if (name.sort <= Sort::kString && value.sort <= Sort::kString)
        sum += mix(fingerprint_of_key(side, name), fingerprint_of_key(side, value));
    }
  }
  return sum;
}

bool LuaComparer::may_be_collected(Side side, Value table, const lua::Entry& entry) const {
  const lua::Reader& reader = readers_[side];
  const Value metatable = reader.metatable(table);
  if (metatable.sort != Sort::kTable) return false;
  for (const auto& [key, mode] : reader.entries(metatable)) {
    if (key.sort != Sort::kString || mode.sort != Sort::kString || reader.text(key) != "__mode")
      continue;
    const auto is_weak = [&](char letter) {
      return reader.text(mode).find(letter) != BytesView::npos;
    };
    return (is_weak('k') && entry.key.is_object()) || (is_weak('v') && entry.value.is_object());
  }
  return false;
}

// Calls `visit` with each fingerprint of a key, and the entries that have it.
template <typename Visit>
void LuaComparer::for_each_key(Both<Value> tables, const Visit& visit) {
  const auto entries = for_both([&](Side side) {
    std::vector<KeyedEntry> keyed;
    for (const lua::Entry& entry : readers_[side].entries(tables[side]))
      keyed.push_back({fingerprint_of_key(side, entry.key), entry});
    if (!std::ranges::is_sorted(keyed, {}, &KeyedEntry::print))
      std::ranges::sort(keyed, {}, &KeyedEntry::print);
    return keyed;
  });
  Both<std::span<const KeyedEntry>> rest{entries[kOriginal], entries[kPatched]};
  while (!rest[kOriginal].empty() || !rest[kPatched].empty()) {
    uint64_t print = UINT64_MAX;
    for (const Side side : kSides) {
      if (!rest[side].empty()) print = std::min(print, rest[side].front().print);
    }
    visit(print, for_both([&](Side side) {
            size_t count = 0;
            while (count < rest[side].size() && rest[side][count].print == print) ++count;
            return std::exchange(rest[side], rest[side].subspan(count)).first(count);
          }));
  }
}

void LuaComparer::compare_table(Both<Value> tables) {
  bool has_namesakes = false;
  Both<std::vector<Loose>> lone_functions;
  for_each_key(tables, [&](uint64_t print, Both<std::span<const KeyedEntry>> entries) {
    if (are_namesakes(entries)) {
      has_namesakes = true;
      return;
    }
    for (const Side side : kSides) {
      if (entries[1 - side].empty() && entries[side].front().entry.value.sort == Sort::kFunction)
        lone_functions[side].push_back({{"", entries[side].front().entry.value}});
    }
    compare_entry(tables, print, for_both([&](Side side) {
                    return entries[side].empty() ? lua::Entry() : entries[side].front().entry;
                  }));
  });
  compare_moved(lone_functions);
  if (minds_orders_) compare_orders(tables);
  // Last, when other routes have shown which of the keys is which.
  if (has_namesakes) {
    walk_.leads_to(
        {.form = Part::Form::kLuaNamesakes, .at = {tables[kOriginal].bits, tables[kPatched].bits}},
        Walk::Stage::kBytes);
  }
  const Walk::Within meta(walk_, PathPart{"(metatable)"});
  compare_slot({tables[kOriginal], Value()},
               for_both([&](Side side) { return readers_[side].metatable(tables[side]); }));
}

// A table's layout decides what `#` gives for a list with holes, and the order of the keys that it
// has or will get. Keys that are objects may lie elsewhere, as their addresses decide that, and
// may have pushed any other key aside.
void LuaComparer::compare_orders(Both<Value> tables) {
  const auto entries = for_both([&](Side side) { return readers_[side].entries(tables[side]); });
  const bool goes_by_addresses = std::ranges::any_of(
      entries[kOriginal], [](const lua::Entry& entry) { return entry.key.is_object(); });
  const auto layouts = for_both([&](Side side) {
    const auto table = walk_.worlds[side].read<lua::layout::Table>(tables[side].bits);
    std::vector<uint64_t> layout{table.array_length(), table.limit, table.log2_nodes};
    if (goes_by_addresses && !minds_mixed_orders_) return layout;
    if (!goes_by_addresses)
      layout.push_back(table.last_free != 0 ? table.last_free - table.nodes : 0);
    for (const lua::Entry& entry : entries[side]) {
      if (!entry.key.is_object()) layout.push_back(fingerprint_of_key(side, entry.key));
    }
    return layout;
  });
  if (layouts[kOriginal] != layouts[kPatched])
    walk_.is_unsettled("it is laid out in another way", [] { return Both<std::string>(); });
}

void LuaComparer::compare_namesakes(Both<Value> tables) {
  NamesakePairer pairer(walk_);
  for_each_key(tables, [&](uint64_t print, Both<std::span<const KeyedEntry>> entries) {
    if (!are_namesakes(entries)) return;
    const bool is_weak = std::ranges::any_of(kSides, [&](Side side) {
      const auto holder = std::ranges::find_if(
          entries[side], [](const KeyedEntry& keyed) { return keyed.entry.value.is_object(); });
      return !entries[side].empty() &&
             may_be_collected(
                 side, tables[side],
                 (holder != entries[side].end() ? *holder : entries[side].front()).entry);
    });
    for (const auto& [pair, is_guess] : pairer.pair(entries, is_weak)) {
      const Walk::Within guessed(
          walk_, is_guess ? "nothing shows which of that table's keys is which" : nullptr);
      compare_entry(tables, print, pair);
    }
  });
}

// The key is nil for a table that has no such entry.
void LuaComparer::compare_entry(Both<Value> tables, uint64_t print, const Both<lua::Entry>& pair) {
  const bool has_ours = pair[kOriginal].key.sort != Sort::kNil;
  const bool has_theirs = pair[kPatched].key.sort != Sort::kNil;
  const Side side = has_ours ? kOriginal : kPatched;
  const Value key = pair[side].key;

  PathPart part{"(key)"};
  if (key.sort == Sort::kInteger) part = {.index = static_cast<int64_t>(key.bits)};
  if (const auto name = key.sort == Sort::kString ? lua::Reader(walk_.worlds[side]).text(key) : "";
      !name.empty())
    part = {name};
  if (part.name == kBufferMetatable) return;
  const Walk::Within within(walk_, part);
  if (has_ours != has_theirs && may_be_collected(side, tables[side], pair[side])) {
    walk_.is_unsettled("its table is weak, and the collector may have taken it",
                       [&] { return texts_of({pair[kOriginal].value, pair[kPatched].value}); });
    return;
  }
  const Holder slot{tables[kOriginal], Value{Sort::kInteger, print}};
  if (has_ours && has_theirs && key.sort > Sort::kString)
    compare_slot(slot, {pair[kOriginal].key, pair[kPatched].key});
  compare_slot(slot, {pair[kOriginal].value, pair[kPatched].value});
}

// Functions with other code are two versions of one, or two that the game has chosen between.
void LuaComparer::compare_code(Both<Value> functions) {
  const auto texts = [&] { return texts_of(functions); };
  if (had_scripts_swapped_ && readers_[kOriginal].prototype(functions[kOriginal]) ==
                                  readers_[kPatched].prototype(functions[kPatched]))
    return;
  const auto hashes = for_both([&](Side side) {
    if (walk_.is_first) scripts_[side].merge(readers_[side].code_hashes_within(functions[side]));
    return readers_[side].code_hash(functions[side]);
  });
  if (hashes[kOriginal] == hashes[kPatched]) return compare_twins(functions);
  if (walk_.is_first && !walk_.is_strict) {
    versions_.insert(hashes);
    return walk_.is_redefined(texts);
  }
  if (versions_.contains(hashes) || later_versions_.contains(hashes)) return;
  const auto code = for_both([&](Side side) { return code_of(side, functions[side]); });
  if (edits().are_versions(code[kOriginal], code[kPatched])) {
    later_versions_.insert(hashes);
    return;
  }
  if (versions_.empty() && edits().removes(code[kOriginal]) && edits().adds(code[kPatched]))
    return walk_.is_unsettled(kMayBeAVersion, texts);
  if (versions_.empty() || scripts_[kOriginal].contains(hashes[kPatched]))
    return walk_.differs(functions[kOriginal].bits, texts);
  const auto is_another = [&](const Both<uint64_t>& pair) {
    return pair[kOriginal] == hashes[kOriginal] || pair[kPatched] == hashes[kPatched];
  };
  if (scripts_[kPatched].contains(hashes[kOriginal]) || std::ranges::any_of(versions_, is_another))
    walk_.is_unsettled(kMayBeAVersion, texts);
}

// Two functions with the same code, such as the empty states of a machine, are still two.
void LuaComparer::compare_twins(Both<Value> functions) {
  const auto texts = [&] { return texts_of(functions); };
  const auto prototypes =
      for_both([&](Side side) { return readers_[side].prototype(functions[side]); });
  if (walk_.is_strict || had_scripts_swapped_) {
    // The other is no copy that was loaded since, if the original has that very closure too.
    if (prototypes[kOriginal] != prototypes[kPatched] && unwatched_.is_live(functions[kPatched]) &&
        unwatched_.prototype(functions[kPatched]) == prototypes[kPatched])
      walk_.differs(functions[kOriginal].bits, texts);
    return;
  }
  std::set<Both<uint64_t>>& pairs = twins_[unwatched_.code_hash(functions[kOriginal])];
  if (walk_.is_first) pairs.insert(prototypes);
  const auto has_ours = [&](const Both<uint64_t>& pair) {
    return pair[kOriginal] == prototypes[kOriginal];
  };
  if (!pairs.contains(prototypes) && std::ranges::any_of(pairs, has_ours))
    walk_.is_unsettled("it is another function with the same code", texts);
}

void LuaComparer::compare_function(Both<Value> functions) {
  if (functions[kOriginal].sort == Sort::kFunction) {
    compare_code(functions);
  } else {
    compare_pointers(walk_, nullptr, functions[kOriginal].bits, for_both([&](Side side) {
                       return readers_[side].c_function(functions[side]);
                     }));
  }
  compare_variables(for_both([&](Side side) { return readers_[side].upvalues(functions[side]); }),
                    functions);
}

const std::set<std::string>& LuaComparer::upvalues_assigned_by(Value original) {
  const auto [known, is_new] = assigned_upvalues_.try_emplace(unwatched_.code_hash(original));
  if (is_new) known->second = unwatched_.assigned_upvalues(original);
  return known->second;
}

// Closures that share an upvalue in one world must do so in the other, if one of them assigns to
// it.
void LuaComparer::compare_sharing(const Part& cells) {
  bool is_parted = false;
  for (const Side side : kSides) {
    walk_.graph.for_each_claim(side, cells.at[side], 1, [&](PartGraph::Id id) {
      const Part& other = walk_.graph.part(id);
      is_parted = is_parted || (other.form == Part::Form::kUpvalue && other.at != cells.at &&
                                other.count + cells.count > 0);
    });
  }
  walk_.graph.claim(walk_.id(), {1, 1});
  if (is_parted)
    walk_.is_unsettled("another closure shares it in only one world",
                       [] { return Both<std::string>(); });
}

// A library keeps its own state in an upvalue of its C functions, and may start it from an address,
// as math.random does. That is of no account for as long as neither world uses it.
bool LuaComparer::is_librarys_seed(Both<uint64_t> at, Both<uint64_t> sizes) {
  const auto bytes =
      for_both([&](Side side) { return Bytes(walk_.worlds[side].bytes(at[side], sizes[side])); });
  const auto no_texts = [] { return Both<std::string>(); };
  if (walk_.is_first && !walk_.is_strict && bytes[kOriginal] != bytes[kPatched] &&
      walk_.graph.part(walk_.graph.route(walk_.id()).from).count ==
          static_cast<uint64_t>(Sort::kCClosure)) {
    seeds_[at] = bytes;
    walk_.is_redefined(no_texts);
  }
  const auto seed = seeds_.find(at);
  if (seed == seeds_.end()) return false;
  walk_.reads(at, sizes);
  if (bytes[kOriginal] == bytes[kPatched]) {
    seeds_.erase(seed);
  } else if (bytes != seed->second) {
    walk_.is_unsettled(
        "it was seeded differently, as math.random is unless the script calls math.randomseed",
        no_texts);
  }
  return true;
}

void LuaComparer::compare_userdata(Both<Value> userdata) {
  compare_variables(for_both([&](Side side) { return readers_[side].upvalues(userdata[side]); }));
  const auto memory = for_both([&](Side side) { return readers_[side].memory(userdata[side]); });
  const Both<uint64_t> at{memory[kOriginal].first, memory[kPatched].first};
  const Both<uint64_t> sizes{memory[kOriginal].second, memory[kPatched].second};
  if (!is_librarys_seed(at, sizes)) compare_storage(walk_, at, sizes);
  const Walk::Within meta(walk_, PathPart{"(metatable)"});
  compare_slot({}, for_both([&](Side side) { return readers_[side].metatable(userdata[side]); }));
}

void LuaComparer::compare_variables(const Both<std::vector<lua::Variable>>& variables,
                                    Both<Value> functions) {
  const std::set<std::string>* const assigned = functions[kOriginal].sort == Sort::kFunction
                                                    ? &upvalues_assigned_by(functions[kOriginal])
                                                    : nullptr;
  Both<std::vector<Loose>> lone;
  std::vector<bool> is_paired(variables[kPatched].size());
  for (auto original = variables[kOriginal].begin(); original != variables[kOriginal].end();
       ++original) {
    auto rank = std::ranges::count(variables[kOriginal].begin(), original, original->name,
                                   &lua::Variable::name);
    const auto patched = std::ranges::find_if(variables[kPatched], [&](const lua::Variable& other) {
      return other.name == original->name && rank-- == 0;
    });
    if (walk_.is_first && assigned != nullptr && assigned->contains(original->name))
      assigned_cells_.insert(original->cell);
    if (patched == variables[kPatched].end()) {
      lone[kOriginal].push_back({*original, functions[kOriginal]});
      continue;
    }
    is_paired[patched - variables[kPatched].begin()] = true;
    note_pair({original->cell, patched->cell});
    const Walk::Within within(walk_, PathPart{original->name});
    compare_slot({.cell = original->cell}, {original->value, patched->value});
    if (assigned == nullptr || walk_.is_ignored()) continue;
    walk_.leads_to({.form = Part::Form::kUpvalue,
                    .at = {original->cell, patched->cell},
                    .count = assigned->count(original->name)},
                   Walk::Stage::kBytes);
  }
  for (size_t i = 0; i < is_paired.size(); ++i) {
    if (!is_paired[i]) lone[kPatched].push_back({variables[kPatched][i], functions[kPatched]});
  }
  if (lone[kOriginal].empty() && lone[kPatched].empty()) return;
  // It may also have moved into a function that both versions call, or out of one.
  for (const Side side : kSides) {
    for (const lua::Variable& one : variables[side]) {
      if (one.value.sort == Sort::kFunction) lone[side].push_back({one});
    }
  }
  compare_moved(lone);
}

// Those, and the upvalues of the functions among them, other than functions.
std::vector<LuaComparer::Loose> LuaComparer::variables_behind(Side side, std::vector<Loose> all) {
  std::set<uint64_t> cells;
  std::set<std::string> assigned;
  for (const Loose& one : all) cells.insert(one.cell);
  std::set<uint64_t> holders;
  for (size_t i = 0; i < all.size(); ++i) {
    const Value function = all[i].value, holder = all[i].holder;
    if (holder.sort == Sort::kFunction && holders.insert(holder.bits).second)
      assigned.merge(readers_[side].assigned_upvalues(holder));
    if (function.sort != Sort::kFunction) continue;
    for (const lua::Variable& one : readers_[side].upvalues(function)) {
      if (cells.insert(one.cell).second) all.push_back({one, function});
    }
    assigned.merge(readers_[side].assigned_upvalues(function));
  }
  std::erase_if(all,
                [](const Loose& one) { return one.value.is_function() || one.name == "_ENV"; });
  for (Loose& one : all) one.is_assigned = assigned.contains(one.name);
  return all;
}

// A function that is renamed, added or removed leads to variables that both worlds have.
void LuaComparer::compare_moved(const Both<std::vector<Loose>>& lone) {
  if (!walk_.is_first && (lone[kOriginal].empty() || lone[kPatched].empty())) return;
  auto left = for_both([&](Side side) { return variables_behind(side, lone[side]); });
  pair_variables(left);
  if (!walk_.is_first) return;
  for (const Side side : kSides)
    std::ranges::move(left[side], std::back_inserter(leftovers_[side]));
}

// After a swap each is in its old cell. Otherwise its name is a hint, or else its sort, if it can
// be written. Leaves those that have no partner.
void LuaComparer::pair_variables(Both<std::vector<Loose>>& left) {
  const auto pair_up = [&](const char* doubt, const auto& are_one) {
    std::erase_if(left[kOriginal], [&](const Loose& ours) {
      const auto theirs = std::ranges::find_if(
          left[kPatched], [&](const Loose& one) { return are_one(ours, one); });
      if (theirs == left[kPatched].end()) return false;
      const Walk::Within within(walk_, PathPart{ours.name});
      const Walk::Within guessed(walk_, doubt);
      note_pair({ours.cell, theirs->cell});
      compare_slot({.cell = ours.cell}, {ours.value, theirs->value});
      left[kPatched].erase(theirs);
      return true;
    });
  };
  if (had_scripts_swapped_) {
    return pair_up(nullptr, [](const Loose& ours, const Loose& theirs) {
      return ours.cell == theirs.cell && ours.name == theirs.name;
    });
  }
  pair_up("only its name shows that it is the same variable",
          [](const Loose& ours, const Loose& theirs) { return ours.name == theirs.name; });
  pair_up("it may be another variable, or have been renamed",
          [](const Loose& ours, const Loose& theirs) {
            return (ours.value.is_object() && ours.value.sort == theirs.value.sort) ||
                   (ours.is_assigned && theirs.is_assigned);
          });
}

void LuaComparer::note_pair(Both<uint64_t> cells) {
  if (!walk_.is_first) return;
  for (const Side side : kSides) paired_cells_[side].insert(cells[side]);
}

// The check of coverage: each variable that the first walk met is paired by some route, or here.
// What is left even so is given to unpaired_variables().
void LuaComparer::compare_leftovers(Both<uint64_t> threads) {
  Both<std::vector<Loose>> left;
  for (const Side side : kSides) {
    if (walk_.is_first) {
      std::set<uint64_t> cells = paired_cells_[side];
      std::erase_if(leftovers_[side],
                    [&](const Loose& one) { return !cells.insert(one.cell).second; });
    }
    for (const Loose& one : leftovers_[side]) {
      if (one.holder.sort != Sort::kFunction || !readers_[side].is_live(one.holder)) continue;
      for (const lua::Variable& now : readers_[side].upvalues(one.holder)) {
        if (now.cell == one.cell && now.name == one.name)
          left[side].push_back({now, one.holder, one.is_assigned});
      }
    }
  }
  pair_variables(left);
  pair_with_new_globals(left[kOriginal], threads[kPatched]);
}

// A local that the patch makes global is known by its name, or else as the only one of its sort.
void LuaComparer::pair_with_new_globals(std::vector<Loose>& locals, uint64_t patched_thread) {
  if (locals.empty() || (new_globals_.empty() && made_global_.empty())) return;
  const lua::Reader& reader = readers_[kPatched];
  std::map<std::string, Value, std::less<>> globals;
  for (const auto& [key, value] : reader.entries(reader.globals(patched_thread))) {
    if (key.sort == Sort::kString) globals.emplace(reader.text(key), value);
  }
  for (const bool by_name : {true, false}) {
    for (const Loose& local : locals) {
      if (!walk_.is_first || made_global_.contains(local.cell) ||
          (!local.is_assigned && !local.value.is_object()))
        continue;
      const auto may_be_it = [&](const auto& global) {
        return globals.contains(global.second) &&
               (by_name ? global.second == local.name
                        : globals.at(global.second).sort == local.value.sort);
      };
      if (std::ranges::count_if(new_globals_, may_be_it) != 1) continue;
      const auto global = std::ranges::find_if(new_globals_, may_be_it);
      made_global_[local.cell] = global->second;
      new_globals_.erase(global);
      paired_cells_[kOriginal].insert(local.cell);
    }
  }
  for (const Loose& local : locals) {
    const auto name = made_global_.find(local.cell);
    if (name == made_global_.end()) continue;
    const Walk::Within within(walk_, PathPart{local.name});
    const Walk::Within guessed(walk_, "it may be another variable, or have been made global");
    compare_slot({.cell = local.cell}, {local.value, globals[name->second]});
  }
}

std::vector<std::string> LuaComparer::unpaired_variables(Side side) const {
  std::set<std::string> names;
  for (const auto& [path, name] : new_globals_) {
    if (side == kPatched) names.insert(path);
  }
  for (const Loose& one : leftovers_[side]) {
    if (!paired_cells_[side].contains(one.cell) && (one.is_assigned || one.value.is_object()))
      names.insert(printable(one.name));
  }
  return {names.begin(), names.end()};
}

bool LuaComparer::are_equal(Both<Value> values) {
  if (values[kOriginal].sort != values[kPatched].sort) {
    const auto number = [](Value value) {
      return value.sort == Sort::kFloat ? std::bit_cast<double>(value.bits)
                                        : static_cast<double>(static_cast<int64_t>(value.bits));
    };
    const auto is_number = [](Value value) {
      return value.sort == Sort::kInteger || value.sort == Sort::kFloat;
    };
    if (is_number(values[kOriginal]) && is_number(values[kPatched]) &&
        number(values[kOriginal]) == number(values[kPatched])) {
      walk_.is_unsettled("it is an integer in one world and a float in the other",
                         [&] { return texts_of(values); });
      return true;
    }
    return false;
  }
  if (values[kOriginal].sort == Sort::kString)
    return readers_[kOriginal].text(values[kOriginal]) == readers_[kPatched].text(values[kPatched]);
  return values[kOriginal].sort == Sort::kNil || values[kOriginal].bits == values[kPatched].bits;
}

void LuaComparer::compare_slot(const Holder& slot, Both<Value> values) {
  if (walk_.is_ignored()) return;
  const Sort sort = values[kOriginal].sort;
  const Both<uint64_t> bits{values[kOriginal].bits, values[kPatched].bits};
  if (sort == values[kPatched].sort && values[kOriginal].is_object()) {
    if (walk_.is_first) first_holders_.emplace(bits[kOriginal], slot);
    // A doubtful route casts no doubt on what another has paired.
    const Part* known = walk_.standing() == Standing::kDoubtful
                            ? firm_part_at(walk_, kOriginal, bits[kOriginal])
                            : nullptr;
    const Walk::Within paired(
        walk_, known != nullptr && known->at == bits ? known->standing : walk_.standing());
    // A table's path is by way of other tables if it has one.
    return walk_.leads_to(
        {.form = Part::Form::kLua, .at = bits, .count = static_cast<uint64_t>(sort)},
        sort == Sort::kTable ? Walk::Stage::kOwned : Walk::Stage::kOwner);
  }
  if (sort == values[kPatched].sort && sort > Sort::kString)
    return compare_pointers(walk_, nullptr, bits[kOriginal], bits);
  // A binding may give a script a pointer as an integer.
  if (sort == Sort::kInteger && sort == values[kPatched].sort &&
      compare_as_addresses(walk_, bits[kOriginal], bits))
    return;
  if (!are_equal(values)) report(slot, values);
}

void LuaComparer::report(const Holder& slot, Both<Value> values) {
  const auto texts = [&] { return texts_of(values); };
  const bool is_code = values[kOriginal].is_function() || values[kPatched].is_function();
  const bool is_new = values[kOriginal].sort == Sort::kNil && (is_code || is_globals(slot.table));
  // A new global or function is like a new field, whatever it comes to hold.
  const auto prints = for_both([&](Side side) {
    return is_new || values[side].is_object() ? 0 : fingerprint_of_key(side, values[side]);
  });
  if (const auto known = redefined_.find(slot);
      known != redefined_.end() && known->second == prints)
    return;
  if (!walk_.is_first || walk_.is_strict || definitions_.size() == kMostDefinitions) {
    const auto is_only_in = [&](Side side) {
      if (values[1 - side].sort != Sort::kNil || values[side].sort != Sort::kFunction) return false;
      const scripts::Function code = code_of(side, values[side]);
      return side == kOriginal ? edits().removes_definition(code) : edits().adds_definition(code);
    };
    if (std::ranges::any_of(kSides, is_only_in))
      return walk_.is_unsettled("only one version of its script defines that function", texts);
    const uint64_t address =
        slot.cell != 0 ? slot.cell : mix(slot.table.bits, slot.key.value_or(Value()).bits);
    return walk_.differs(address, texts);
  }
  redefined_[slot] = prints;
  walk_.is_redefined(texts);
  if (const std::string path = printable(walk_.path()); is_new && !is_code)
    new_globals_[path] = path.substr(path.rfind('.') + 1);
  if (is_new || is_code) return;
  Definition& definition =
      definitions_.emplace_back(Definition{{Finding::Weight::kDiffers, walk_.path(), texts()}});
  for (Holder holder = slot; holder != Holder();) {
    const bool is_variable = holder.cell != 0 || is_globals(holder.table);
    const Holder whole = is_variable ? holder : Holder{holder.table};
    definition.holders.emplace_back(whole, contents_of(whole));
    const auto next = is_variable ? first_holders_.end() : first_holders_.find(holder.table.bits);
    if (next == first_holders_.end() || definition.holders.size() > first_holders_.size()) break;
    holder = next->second;
  }
}

uint64_t LuaComparer::contents_of(const Holder& holder) const {
  const auto print = [&](Value value) {
    return value.sort == Sort::kString
               ? std::hash<std::string_view>()(unwatched_.text(value))
               : mix(static_cast<uint64_t>(value.sort), value.sort == Sort::kNil ? 0 : value.bits);
  };
  try {
    if (holder.cell != 0) return print(unwatched_.value_at(holder.cell));
    uint64_t sum = 0;
    for (const auto& [key, value] : unwatched_.entries(holder.table)) {
      if (!holder.key || holder.key->bits == print(key)) sum += mix(print(key), print(value));
    }
    return sum;
  } catch (const Error&) {
    return 0;
  }
}

std::vector<Finding> LuaComparer::written_definitions() const {
  std::vector<Finding> written;
  std::map<Holder, uint64_t> now;
  for (const auto& [finding, holders] : definitions_) {
    const auto has_changed = [&](const auto& held) {
      const auto [known, is_new] = now.try_emplace(held.first);
      if (is_new) known->second = contents_of(held.first);
      return known->second != held.second;
    };
    if (std::ranges::any_of(holders, has_changed)) written.push_back(finding);
  }
  return written;
}

// Only a local that no function assigns to is surely a constant.
std::optional<Finding> LuaComparer::unlike_definition() const {
  for (const auto& [finding, holders] : definitions_) {
    const uint64_t cell = holders.empty() ? 0 : holders.front().first.cell;
    if (cell == 0 || assigned_cells_.contains(cell)) return finding;
  }
  return std::nullopt;
}

Both<std::string> LuaComparer::texts_of(Both<Value> values) const {
  return for_both([&](Side side) {
    const Scalar scalar = lua::Reader(walk_.worlds[side]).scalar(values[side]);
    return std::visit(
        [&]<typename T>(const T& value) -> std::string {
          if constexpr (std::is_same_v<T, std::monostate>) {
            return "nil";
          } else if constexpr (std::is_same_v<T, std::string>) {
            return fmt::format(
                fmt::runtime(values[side].sort == Sort::kString ? "\"{:.200}\"" : "{}"),
                printable(value));
          } else {
            return fmt::to_string(value);
          }
        },
        scalar);
  });
}

}  // namespace tickrec::types
