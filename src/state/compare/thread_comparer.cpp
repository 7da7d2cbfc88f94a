#include "state/compare/thread_comparer.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "base/text.hpp"
#include "game/runtime/instructions.hpp"
#include "state/types/frame_tables.hpp"
#include "state/types/number.hpp"

namespace tickrec::types {
namespace {

using ingame::ThreadRecord;
using State = ThreadRecord::State;

constexpr uint64_t kWordBytes = 8;
constexpr std::string_view kSchedulersWait = "tickrec::ingame::wait(";
// What a server can set for a thread.
constexpr std::array kThreadsSettings{"signals.blocked",      "signals.pending", "is_detached",
                                      "is_cancelled",         "refuses_cancel",  "cancels_anywhere",
                                      "is_always_background", "policy",          "priority"};

uint64_t bits_of(const void* pointer) { return reinterpret_cast<uint64_t>(pointer); }

// They restore all, whether or not the code that they have stopped has a use for them.
bool only_saves_registers(std::string_view function) {
  return function == "tickrec_interrupted" || function == ingame::kSpinCounterSymbol;
}

std::string name_in_source(const Local& local) {
  return local.name.substr(0, local.name.find('#'));
}

std::string_view thread_of(const Local& local) {
  const std::string_view rest = std::string_view(local.key).substr(local.key.find('#'));
  return rest.substr(0, rest.find(' '));
}

// A thread has more than its record, in a layout that only the runtime's own globals lead to.
std::vector<Variable> fields_of_thread(const Program& program) {
  std::vector<Variable> fields;
  for (const elf::Symbol& symbol : program.file().symbols()) {
    const Catalogue::Global* const global =
        symbol.name.starts_with("_ZN7tickrec6ingame") ? program.types().global(symbol) : nullptr;
    const Type* const type = global == nullptr            ? nullptr
                             : global->type->is_pointer() ? global->type->element
                                                          : global->type;
    if (type == nullptr || type->field("refuses_cancel") == nullptr) continue;
    for (const Field& field : type->fields) add_with_parts({field}, fields);
    break;
  }
  return fields;
}

// The addresses of a frame's own words, and of its registers.
std::vector<uint64_t> places_of(const std::vector<Frame>& frames, size_t index) {
  const Frame& frame = frames[index];
  std::vector<uint64_t> places(frame.registers.begin(), frame.registers.end());
  std::erase(places, 0);
  for (uint64_t at = frame.begin; at + 2 * kWordBytes <= frame.end; at += kWordBytes) {
    if (index + 1 == frames.size() || std::ranges::count(frames[index + 1].registers, at) == 0)
      places.push_back(at);
  }
  return places;
}

uint64_t mask_of(uint8_t bytes) {
  uint64_t mask = 0;
  for (uint64_t byte = 0; byte < kWordBytes; ++byte)
    mask |= (bytes >> byte & 1) * uint64_t{0xff} << 8 * byte;
  return mask;
}

}  // namespace

ThreadComparer::ThreadComparer(Walk& walk, std::shared_ptr<NumberChanges> earlier)
    : walk_(walk),
      has_threads_(std::ranges::all_of(
          kSides,
          [&](Side side) { return walk.builds.program(side).types().frames() != nullptr; })),
      numbers_(earlier ? std::move(earlier) : std::make_shared<NumberChanges>()) {
  if (!has_threads_) return;
  thread_fields_ = for_both([&](Side side) { return fields_of_thread(walk.builds.program(side)); });
  liveness_.emplace(walk.builds.program(kOriginal));
  patched_liveness_.emplace(walk.builds.program(kPatched));
  walk.compare_pointers_to_stacks = [this](Both<uint64_t> values) {
    compare_pointers_to_stacks(values);
  };
}

void ThreadComparer::begin_step() {
  if (!has_threads_) return;
  other_progress_.reset();
  numbers_->begin_step();
  for (const Side side : kSides) {
    const WorldView& world = walk_.worlds[side];
    threads_[side].clear();
    walk_.thread_blocks[side].clear();
    for (const ThreadEntry& entry : threads_of(world.program(), world.world())) {
      threads_[side].push_back({entry, frames_of(world, entry.record.stack)});
      for (const uint64_t block : {entry.address, entry.record.stack.copy})
        walk_.thread_blocks[side][block] = entry.record.number;
    }
    locals_[side] = all_locals(world);
  }
  pair_renamed_locals();
  // The words of any other are compared as those that have no name are.
  std::erase_if(locals_[kOriginal], [&](const Local& local) {
    return !liveness_->may_have_set(local.frame, local.address, local.type->size);
  });
  for (const Side side : kSides) {
    std::set<std::string> others;
    for (const Local& other : locals_[1 - side]) others.insert(other.key);
    std::erase_if(locals_[side], [&](const Local& local) { return !others.contains(local.key); });
  }
  patched_locals_.clear();
  for (const Local& local : locals_[kPatched]) patched_locals_[local.key] = &local;
}

void ThreadComparer::note_first_numbers() {
  if (!has_threads_) return;
  try {
    begin_step();
    changed_lone_number();
  } catch (const Error& error) {
    if (error.cause() != Cause::kDamaged) throw;  // The first walk, if there is one, tells of it.
  }
}

// A local may have got another name and another type. So if both builds have numbers that nothing
// pairs, one that changes must have its value among the other's. Gives the name of one that lacks
// it.
std::optional<std::string> ThreadComparer::changed_lone_number() {
  const Both<std::vector<Variable>> numbers = walk_.moved.unpaired_numbers(lone_locals_);
  const auto bytes_of = [&](Side side, const Variable& one) {
    return walk_.worlds[side].bytes(one.offset, one.type->size);
  };
  std::optional<std::string> found;
  for (const Side side : kSides) {
    const Side other_side = side == kOriginal ? kPatched : kOriginal;
    for (const Variable& one : numbers[side]) {
      const BytesView bytes = bytes_of(side, one);
      const std::hash<BytesView> hash;
      if (numbers_->look(side, {0, hash(one.name)}, hash(bytes)).changed_at == 0) continue;
      const auto may_be_it = [&](const Variable& other) {
        return ingame::is_on_thread_stack(one.offset) || ingame::is_on_thread_stack(other.offset);
      };
      const auto has_its_value = [&](const Variable& other) {
        return are_equal_numbers(*one.type, bytes, *other.type, bytes_of(other_side, other));
      };
      if (!found && std::ranges::any_of(numbers[other_side], may_be_it) &&
          std::ranges::none_of(numbers[other_side], has_its_value))
        found = one.name;
    }
  }
  return found;
}

// Gives the patch's the key and the name of the original's. A local that only one build has is
// known by its last name, or else by its order among such locals of its thread and its type.
void ThreadComparer::pair_renamed_locals() {
  guessed_keys_.clear();
  lone_locals_ = {};
  unpaired_local_.reset();
  written_local_.reset();
  auto lone = for_both([&](Side side) {
    std::set<std::string_view> others;
    for (const Local& other : locals_[1 - side]) others.insert(other.key);
    std::vector<Local*> found;
    for (Local& local : locals_[side]) {
      FrameLiveness& liveness = side == kOriginal ? *liveness_ : *patched_liveness_;
      if (!others.contains(local.key) &&
          liveness.may_have_set(local.frame, local.address, local.type->size))
        found.push_back(&local);
    }
    return found;
  });
  const auto pair_by = [&](const auto& sort_of) {
    std::map<std::string, Both<std::vector<Local*>>> sorts;
    for (const Side side : kSides) {
      for (Local* local : std::exchange(lone[side], {}))
        sorts[sort_of(*local)][side].push_back(local);
    }
    for (const auto& [sort, locals] : sorts) {
      const bool are_pairs = locals[kOriginal].size() == locals[kPatched].size();
      for (size_t index = 0; are_pairs && index < locals[kOriginal].size(); ++index) {
        guessed_keys_.insert(locals[kPatched][index]->key = locals[kOriginal][index]->key);
        locals[kPatched][index]->name = locals[kOriginal][index]->name;
      }
      for (const Side side : kSides) {
        if (!are_pairs) std::ranges::copy(locals[side], std::back_inserter(lone[side]));
      }
    }
  };
  pair_by([](const Local& local) {
    return fmt::format("{} {}", thread_of(local), last_name(name_in_source(local)));
  });
  // A compiler may give a place to a variable in only one build.
  for (const Side side : kSides) {
    std::erase_if(lone[side], [&](const Local* local) {
      const std::optional<bool> is_dropped =
          is_dropped_in(side == kOriginal ? kPatched : kOriginal, name_in_source(*local));
      if (is_dropped == true) note_if_written(side, *local);
      return is_dropped.has_value();
    });
  }
  const auto thread_and_type = [](const Local& local) {
    return fmt::format("{} {}", thread_of(local), types::describe(*local.type));
  };
  pair_by(thread_and_type);
  for (const Side side : kSides) {
    for (const Local* local : lone[side]) {
      lone_locals_[side].push_back({{name_in_source(*local), local->address, local->type}});
      if (side == kOriginal && std::ranges::any_of(lone[kPatched], [&](const Local* other) {
            return thread_and_type(*other) == thread_and_type(*local);
          }))
        unpaired_local_ = local->name;
    }
  }
}

// Nothing if no waiting function declares it.
std::optional<bool> ThreadComparer::is_dropped_in(Side side, const std::string& local) const {
  for (const Parked& thread : threads_[side]) {
    for (const Frame& frame : thread.frames) {
      if (is_runtimes(walk_.builds.program(side), frame)) continue;
      const auto& declared = walk_.builds.types(side).frames()->declared_at(frame.instruction);
      if (const auto found = declared.find(local); found != declared.end()) return found->second;
    }
  }
  return std::nullopt;
}

// Once the build that keeps it has changed it, nothing shows what the other has.
void ThreadComparer::note_if_written(Side side, const Local& local) {
  if (!local.type->is_number()) return;
  const BytesView now = walk_.worlds[side].bytes(local.address, local.type->size);
  if (first_values_[side].try_emplace(local.key, now).first->second != now)
    written_local_ = local.name;
}

void ThreadComparer::compare() {
  walk_.graph.reads(ingame::kThreadStacksAddress, 1);
  const auto numbers = for_both([&](Side side) {
    std::vector<uint32_t> all;
    for (const Parked& thread : threads_[side]) all.push_back(thread.entry.record.number);
    return all;
  });
  if (numbers[kOriginal] != numbers[kPatched]) {
    const Walk::Within within(walk_, PathPart{"(threads)"});
    return walk_.differs(ingame::kThreadStacksAddress, [&] {
      return for_both([&](Side side) { return fmt::to_string(fmt::join(numbers[side], ", ")); });
    });
  }
  for (size_t index = 0; index < numbers[kOriginal].size(); ++index)
    compare({&threads_[kOriginal][index], &threads_[kPatched][index]});
  walk_.moved.compare_locals(lone_locals_);
  const auto doubt = [&](const std::string& local, std::string_view why) {
    const Walk::Within within(walk_, PathPart{local});
    walk_.is_unsettled(why, [] { return Both<std::string>(); });
  };
  if (written_local_)
    doubt(*written_local_, "it changes in one build, and the other's compiler drops it");
  if (const std::optional<std::string> number = changed_lone_number())
    doubt(*number, "the patch may have renamed and retyped it, and only one build has its value");
  if (unpaired_local_ && is_last_step_)
    doubt(*unpaired_local_, "the patch may have renamed it, and nothing shows to what");
}

void ThreadComparer::compare(Both<const Parked*> threads) {
  const auto records = for_both([&](Side side) { return threads[side]->entry.record; });
  const uint64_t address = threads[kOriginal]->entry.address;
  const std::string_view name(records[kOriginal].name,
                              strnlen(records[kOriginal].name, sizeof ThreadRecord::name));
  const std::optional<Block> block = walk_.worlds[kOriginal].blocks().at(address);
  wait_digest_ =
      std::hash<BytesView>()(walk_.worlds[kOriginal].bytes(address, block ? block->size : 0));
  thread_name_ = fmt::format("(thread {}{}{})", records[kOriginal].number, name.empty() ? "" : " ",
                             printable(name));
  {
    const Walk::Within thread(walk_, PathPart{thread_name_});
    if (!compare_places(threads)) return;
    const auto follow = [&](std::string_view what, auto member, const Match* type) {
      const Walk::Within within(walk_, PathPart{what});
      compare_pointers(walk_, type, address,
                       for_both([&](Side side) { return bits_of(records[side].*member); }));
    };
    const auto& globals = walk_.builds.globals();
    const auto sets = std::ranges::find_if(globals, [](const BuildPair::Global& global) {
      return global.symbols[kOriginal]->name == ingame::kThreadLocalsSymbol;
    });
    follow("thread_local", &ThreadRecord::thread_locals,
           sets != globals.end() ? sets->match->element : nullptr);
    follow("(its argument or result)", &ThreadRecord::argument_or_result, nullptr);
    follow("(its keys)", &ThreadRecord::values, nullptr);
    follow("(its outside job)", &ThreadRecord::outside_job, nullptr);
    compare_settings({address, threads[kPatched]->entry.address});
  }

  // From the outermost in. A build from step 0 may have inlined a function that the other has not.
  const Frames frames = for_both([&](Side side) { return &threads[side]->frames; });
  size_t unpaired = frames[kPatched]->size();
  for (size_t ours = frames[kOriginal]->size(); ours-- > 0;) {
    const std::string function = function_of(kOriginal, (*frames[kOriginal])[ours]);
    for (size_t theirs = unpaired; theirs-- > 0;) {
      if (function_of(kPatched, (*frames[kPatched])[theirs]) != function) continue;
      compare_frame(frames, {ours, theirs}, records[kOriginal].state == State::kInterrupted);
      unpaired = theirs;
      break;
    }
  }
  for (const Local& ours : locals_[kOriginal]) {
    if (ours.address < records[kOriginal].stack.pointer ||
        ours.address >= records[kOriginal].stack.top)
      continue;
    compare_local({ours, *patched_locals_.at(ours.key)});
  }

  const auto rest = for_both([&](Side side) {
    return frames[side]->empty() ? records[side].stack.pointer : frames[side]->back().end;
  });
  const auto sizes = for_both([&](Side side) { return records[side].stack.top - rest[side]; });
  if (sizes[kOriginal] == 0 && sizes[kPatched] == 0) return;
  const Walk::Within thread(walk_, PathPart{thread_name_});
  if (sizes[kOriginal] != sizes[kPatched])
    return walk_.is_unsettled("its stack cannot be unwound", [] { return Both<std::string>(); });
  const Walk::Within unknown(walk_, "it is in a part of a stack that cannot be unwound");
  compare_storage(walk_, rest, sizes);
}

void ThreadComparer::compare_settings(Both<uint64_t> threads) {
  for (const std::string_view name : kThreadsSettings) {
    const auto fields = for_both(
        [&](Side side) { return std::ranges::find(thread_fields_[side], name, &Field::name); });
    if (std::ranges::any_of(kSides,
                            [&](Side side) { return fields[side] == thread_fields_[side].end(); }))
      continue;
    const Walk::Within within(walk_, PathPart{name});
    compare_value(walk_, walk_.builds.match(*fields[kOriginal]->type, *fields[kPatched]->type),
                  for_both([&](Side side) { return threads[side] + fields[side]->offset; }));
  }
}

std::string ThreadComparer::function_of(Side side, const Frame& frame) const {
  const elf::Symbol* const symbol = walk_.builds.program(side).file().symbol_at(frame.instruction);
  return symbol != nullptr ? printable(display_name(*symbol)) : "unknown code";
}

std::string ThreadComparer::describe(Side side, const Parked& thread) const {
  const ThreadRecord& record = thread.entry.record;
  if (record.state == State::kFinished) return "finished";
  if (record.state != State::kWaiting) return "working";
  std::string text =
      fmt::format("waiting in {}",
                  printable(walk_.worlds[side].text_at(bits_of(record.waits_in)).value_or("")));
  if (record.deadline_ns == INT64_MAX) return text;
  return fmt::format("{} until {}.{:09} s", text, record.deadline_ns / 1'000'000'000,
                     record.deadline_ns % 1'000'000'000);
}

// After a graft no function that waits has changed, so both must wait at the very same calls.
bool ThreadComparer::compare_places(Both<const Parked*> threads) {
  Both<std::string> texts = for_both([&](Side side) { return describe(side, *threads[side]); });
  const auto &ours = threads[kOriginal]->frames, &theirs = threads[kPatched]->frames;
  const auto [our_call, their_call] =
      std::mismatch(ours.rbegin(), ours.rend(), theirs.rbegin(), theirs.rend(),
                    [](const Frame& one, const Frame& other) { return one.next == other.next; });
  if (walk_.builds.has_same_addresses() && our_call != ours.rend() && their_call != theirs.rend()) {
    for (const auto& [side, call] : {std::pair(kOriginal, *our_call), {kPatched, *their_call}})
      texts[side] += fmt::format(", from {} at {:#x}", function_of(side, call), call.next);
  }
  if (texts[kOriginal] == texts[kPatched]) return true;
  for (const Parked* const thread : threads) {
    if (thread->entry.record.state == State::kInterrupted) note_other_progress();
  }
  walk_.differs(threads[kOriginal]->entry.address, [&] { return texts; });
  return false;
}

void ThreadComparer::note_other_progress() {
  other_progress_ = fmt::format(
      "{} was interrupted at another point of its long work, as it is if a patch only changes how "
      "many functions that calls",
      std::string_view(thread_name_).substr(1, thread_name_.size() - 2));
}

// The words that no variable has. They can be paired only if the function is unchanged.
void ThreadComparer::compare_frame(const Frames& frames, Both<size_t> index, bool is_interrupted) {
  const Frame &ours = (*frames[kOriginal])[index[kOriginal]],
              &theirs = (*frames[kPatched])[index[kPatched]];
  const auto shape_of = [&](Side side, const Frame& frame) {
    const elf::Symbol* const symbol =
        walk_.builds.program(side).file().symbol_at(frame.instruction);
    return std::tuple(frame.end - frame.begin, symbol != nullptr ? symbol->size : 0,
                      frame.next - (symbol != nullptr ? symbol->address : 0));
  };
  if (only_saves_registers(function_of(kOriginal, ours))) return;
  if (shape_of(kOriginal, ours) != shape_of(kPatched, theirs)) {
    if (!is_interrupted) compare_numbers_of(frames, index);
    return compare_blocks_of(frames, index);
  }
  std::vector<Both<uint64_t>> words;
  for (uint64_t offset = 0; ours.begin + offset + 2 * kWordBytes <= ours.end;
       offset += kWordBytes) {
    const bool is_callers = index[kOriginal] + 1 < frames[kOriginal]->size() &&
                            std::ranges::count((&ours + 1)->registers, ours.begin + offset) > 0;
    if (!is_callers) words.push_back({ours.begin + offset, theirs.begin + offset});
  }
  for (size_t number = 0; number < ours.registers.size(); ++number) {
    if (ours.registers[number] != 0 && theirs.registers[number] != 0)
      words.push_back({ours.registers[number], theirs.registers[number]});
  }
  const std::string name = fmt::format("(a value that {} keeps)", function_of(kOriginal, ours));
  const Walk::Within thread(walk_, PathPart{thread_name_});
  const Walk::Within unnamed(walk_, PathPart{name});
  const Walk::Within doubtful(walk_, "it has no name or type, and the code may yet read it");
  for (const Both<uint64_t>& at : words) {
    const uint64_t mask =
        mask_of(liveness_->live_bytes(*frames[kOriginal], index[kOriginal], at[kOriginal]));
    const auto values =
        for_both([&](Side side) { return walk_.worlds[side].read(at[side]) & mask; });
    if (is_interrupted && !is_same_place(values)) note_other_progress();
    compare_word(at[kOriginal], without_variables(at[kOriginal], values));
    if (mask == 0) compare_temporary(*frames[kOriginal], index[kOriginal], at);
  }
}

// Changed code keeps its numbers elsewhere, and an optimiser may split a variable or leave it with
// no name. So when one that has no partner changes, some number of the other's frame must get that
// value too. Two floats may share a word, so they go by halves.
void ThreadComparer::compare_numbers_of(const Frames& frames, Both<size_t> index) {
  constexpr uint64_t kHalfBytes = sizeof(uint32_t);
  Both<std::vector<NumberChanges::Seen>> held, changed;
  for (const Side side : kSides) {
    const Frame& frame = (*frames[side])[index[side]];
    if (is_runtimes(walk_.builds.program(side), frame)) return;
    FrameLiveness& liveness = side == kOriginal ? *liveness_ : *patched_liveness_;
    for (const uint64_t at : places_of(*frames[side], index[side])) {
      const uint64_t word = walk_.worlds[side].read(at);
      const uint64_t mask = mask_of(liveness.live_bytes(*frames[side], index[side], at));
      const bool is_address = ingame::is_on_thread_stack(word) || walk_.worlds[side].has(word) ||
                              walk_.builds.program(side).holds(word);
      for (uint64_t offset = 0; offset < kWordBytes; offset += kHalfBytes) {
        const bool is_paired = local_at(side, at + offset) != nullptr;
        const auto half = static_cast<uint32_t>((is_paired ? word : word & mask) >> 8 * offset);
        const NumberChanges::Key key{frame.next, at + offset};
        if (is_address && (is_paired || mask != 0)) {
          numbers_->forget(side, key);
          continue;
        }
        const NumberChanges::Seen seen = numbers_->look(side, key, half);
        held[side].push_back(seen);
        // One that the patch adds, removes or moves is for MovedState.
        const bool is_lone = std::ranges::any_of(lone_locals_[side], [&](const Variable& local) {
          return at + offset - local.offset < local.type->size;
        });
        if (!is_paired && !is_lone && numbers_->has_just_changed(seen))
          changed[side].push_back(seen);
      }
    }
  }
  const auto has_partners = [&](Side side) {
    return std::ranges::all_of(changed[side], [&](const NumberChanges::Seen& one) {
      return std::ranges::any_of(held[1 - side], std::bind_front(NumberChanges::may_be_one, one));
    });
  };
  if (std::ranges::all_of(kSides, has_partners)) return;
  const std::string name = fmt::format(
      "(a value that {} keeps)", function_of(kOriginal, (*frames[kOriginal])[index[kOriginal]]));
  const Walk::Within thread(walk_, PathPart{thread_name_});
  const Walk::Within unnamed(walk_, PathPart{name});
  walk_.is_unsettled("it has no name, and only one build has its number",
                     [] { return Both<std::string>(); });
}

// Changed code keeps its words elsewhere. The blocks that they start are paired by size and order.
void ThreadComparer::compare_blocks_of(const Frames& frames, Both<size_t> index) {
  auto blocks = for_both([&](Side side) {
    FrameLiveness& liveness = side == kOriginal ? *liveness_ : *patched_liveness_;
    std::map<uint64_t, std::set<uint64_t>> by_size;
    for (const uint64_t at : places_of(*frames[side], index[side])) {
      if (local_at(side, at) != nullptr) continue;
      const std::optional<Block> block =
          walk_.worlds[side].blocks().at(walk_.worlds[side].read(at));
      if (block && liveness.live_bytes(*frames[side], index[side], at) != 0)
        by_size[block->size].insert(block->payload);
    }
    return by_size;
  });
  const std::string name = fmt::format(
      "(a block that {} keeps)", function_of(kOriginal, (*frames[kOriginal])[index[kOriginal]]));
  const Walk::Within thread(walk_, PathPart{thread_name_});
  const Walk::Within unnamed(walk_, PathPart{name});
  const Walk::Within doubtful(walk_, "it has no name or type, and the code may yet read it");
  for (const auto& [size, ours] : blocks[kOriginal]) {
    if (blocks[kPatched][size].size() != ours.size()) continue;
    for (auto theirs = blocks[kPatched][size].begin(); const uint64_t payload : ours)
      compare_word(payload, {payload, *theirs++});
  }
}

Both<uint64_t> ThreadComparer::without_variables(uint64_t address, Both<uint64_t> values) const {
  for (uint64_t byte = 0; byte < kWordBytes && values != Both<uint64_t>{}; ++byte) {
    if (local_at(kOriginal, address + byte) == nullptr) continue;
    for (uint64_t& value : values) value &= ~mask_of(1 << byte);
  }
  return values;
}

// Only a later call can show whether it is used. So a difference counts if the steps end before the
// thread has once gone on from there, or if the values have gone on changing.
void ThreadComparer::compare_temporary(const std::vector<Frame>& frames, size_t index,
                                       Both<uint64_t> at) {
  auto values = for_both([&](Side side) { return walk_.worlds[side].read(at[side]); });
  if (values[kOriginal] == values[kPatched]) return;
  values = without_variables(at[kOriginal], values);
  if (is_same_place(values) || !may_lie_in_temporary(frames, index, at[kOriginal])) return;
  const auto first =
      unequal_temporaries_.try_emplace({frames[index].next, at[kOriginal]}, wait_digest_, values)
          .first->second;
  if (is_last_step_ && (first.first == wait_digest_ || first.second != values))
    compare_word(at[kOriginal], values);
}

// An object may reach as far as the next, unless its end is known. A variable's is. So is that of
// the argument of the scheduler's wait(), all of which the caller writes itself.
bool ThreadComparer::may_lie_in_temporary(const std::vector<Frame>& frames, size_t index,
                                          uint64_t address) {
  const std::optional<uint64_t> object = liveness_->made_object_below(frames[index], address);
  if (!object) return false;
  const bool has_known_end =
      local_at(kOriginal, *object) != nullptr ||
      (index > 0 && function_of(kOriginal, frames[index - 1]).starts_with(kSchedulersWait));
  return !has_known_end || liveness_->may_have_set(frames[index], address, kWordBytes);
}

void ThreadComparer::compare_word(uint64_t address, Both<uint64_t> values) {
  if (std::ranges::all_of(values, ingame::is_on_thread_stack))
    return compare_pointers_to_stacks(values);
  if (compare_as_addresses(walk_, address, values) || values[kOriginal] == values[kPatched]) return;
  walk_.differs(address, [&] {
    return for_both([&](Side side) { return walk_.text_of_word(side, values[side]); });
  });
}

// Equal, or as far into two blocks.
bool ThreadComparer::is_same_place(Both<uint64_t> words) {
  const auto places = for_both([&](Side side) {
    const std::optional<Block> block = walk_.worlds[side].blocks().target_of(words[side]);
    return words[side] - (block ? block->payload : 0);
  });
  return words[kOriginal] == words[kPatched] || places[kOriginal] == places[kPatched] ||
         walk_.builds.are_alike(words[kOriginal], words[kPatched], walk_.worlds[kPatched]) ||
         (!walk_.builds.has_same_addresses() &&
          std::ranges::all_of(words, ingame::is_on_thread_stack));
}

void ThreadComparer::compare_local(const Both<Local>& locals) {
  const Walk::Within within(walk_, PathPart{locals[kOriginal].name});
  const Walk::Within guessed(walk_, guessed_keys_.contains(locals[kOriginal].key)
                                        ? "it may be another variable, or have been renamed"
                                        : nullptr);
  const Match& match = walk_.builds.match(*locals[kOriginal].type, *locals[kPatched].type);
  const Both<uint64_t> at{locals[kOriginal].address, locals[kPatched].address};
  walk_.leads_to({.form = Part::Form::kSlice, .match = &match, .at = at}, Walk::Stage::kOwned,
                 true);

  // A temporary has no name, but a reference to it has.
  const Match* const target = match.original().kind == Kind::kPointer ? match.element : nullptr;
  if (target == nullptr || !match.is_compatible || target->original().kind >= Kind::kCode) return;
  const auto places = for_both([&](Side side) { return walk_.worlds[side].read(at[side]); });
  if (!std::ranges::all_of(kSides, [&](Side side) {
        return walk_.worlds[side].has_on_stack(places[side], target->size(side)) &&
               local_at(side, places[side]) == nullptr;
      }))
    return;
  const Walk::Within doubtful(walk_, "it is a temporary on a stack, which may not be set yet");
  const auto objects = for_both([&](Side side) {
    return target->original().is_polymorphic ? walk_.worlds[side].object_at(places[side])
                                             : std::nullopt;
  });
  if (objects[kOriginal] && objects[kPatched]) {
    return walk_.leads_to(
        {.form = Part::Form::kSlice,
         .match = &walk_.builds.match(*objects[kOriginal]->type, *objects[kPatched]->type),
         .at = {objects[kOriginal]->address, objects[kPatched]->address}},
        Walk::Stage::kOwned);
  }
  walk_.leads_to({.form = Part::Form::kSlice, .match = target, .at = places}, Walk::Stage::kOwned);
}

const Local* ThreadComparer::local_at(Side side, uint64_t address) const {
  const auto found = std::ranges::find_if(locals_[side], [&](const Local& local) {
    return address - local.address < local.type->size;
  });
  return found != locals_[side].end() ? &*found : nullptr;
}

// One that leads to no variable was left by a call that has returned.
void ThreadComparer::compare_pointers_to_stacks(Both<uint64_t> values) {
  const bool are_equal = values[kOriginal] == values[kPatched];
  if (are_equal && walk_.builds.has_same_addresses()) return;
  walk_.graph.reads(ingame::kThreadStacksAddress, 1);
  if (are_equal) {
    const auto locals = for_both([&](Side side) { return local_at(side, values[side]); });
    if (locals[kOriginal] == nullptr || locals[kPatched] == nullptr ||
        locals[kOriginal]->key == locals[kPatched]->key)
      return;
  }
  auto texts = for_both([&](Side side) {
    const Local* const local = local_at(side, values[side]);
    if (local == nullptr) return std::string("a place on a stack");
    return fmt::format("&{} + {}", printable(local->name), values[side] - local->address);
  });
  if (texts[kOriginal] != texts[kPatched])
    walk_.is_unsettled("it may have been left by a call that has returned", [&] { return texts; });
}

}  // namespace tickrec::types
