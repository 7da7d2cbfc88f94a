// Compares pointers by what they lead to, wherever that was allocated. Two pointers to one thing
// must lead to one thing in the other world too.
#include <algorithm>
#include <array>

#include "state/compare/walk.hpp"
#include "state/types/elements.hpp"
#include "state/types/lua_state.hpp"

namespace tickrec::types {
namespace {

using Form = Part::Form;
using Id = PartGraph::Id;
using Stage = Walk::Stage;

// No address is this close to zero, or to -1, so such a pointer is a number.
constexpr uint64_t kLargestSentinel = 1 << 16;
// Those of a shared array, with what its block is rounded up by.
constexpr uint64_t kMostCountsBytes = 64 + Block::kMostSpareBytes;
// A larger block of characters is more likely an arena.
constexpr uint64_t kLargestTextBuffer = ingame::kPageBytes + Block::kMostSpareBytes;

const Type* target_type(const Match* pointer, Side side) {
  return pointer != nullptr ? pointer->types[side]->element : nullptr;
}

// Null if the pointer's type says nothing of what is there.
const Match* target_match(const Match* pointer) {
  const Match* target = pointer != nullptr ? pointer->element : nullptr;
  const bool is_known = target != nullptr && target->original().kind < Kind::kCode &&
                        target->patched().kind < Kind::kCode && !target->is_of_bytes() &&
                        target->size(kOriginal) > 0 && target->size(kPatched) > 0;
  return is_known ? target : nullptr;
}

Walk::Texts texts_of(Walk& walk, const Match* pointer, const Both<uint64_t>& values) {
  return [&walk, pointer, &values] {
    return for_both([&](Side side) {
      return walk.text_of_pointer(side, values[side], target_type(pointer, side));
    });
  };
}

// From `offset` to the end of the array of characters that it is in. 0 if it is in none.
uint64_t rest_of_row(const Type& type, uint64_t offset) {
  if (type.kind == Kind::kText) return type.size - offset;
  if (type.kind == Kind::kArray && type.element->size > 0)
    return rest_of_row(*type.element, offset % type.element->size);
  for (const Field& field : type.kind == Kind::kStruct ? type.fields : std::span<const Field>()) {
    if (offset - field.offset < field.type->size)
      return rest_of_row(*field.type, offset - field.offset);
  }
  return 0;
}

// An array of characters is more than the text at a cursor, unless the patch edits it. So it
// matters where in one array they are, and what else two arrays have after that text.
bool are_more_than_texts(BuildPair& builds, Both<const elf::Symbol*> tables,
                         Both<uint64_t> values) {
  const auto declared = for_both([&](Side side) {
    return tables[side] != nullptr ? builds.types(side).global(*tables[side]) : nullptr;
  });
  if (declared[kOriginal] == nullptr || declared[kPatched] == nullptr) return false;
  const auto bytes = [&](Side side, uint64_t address, uint64_t size) {
    return builds.program(side).file().from(address).substr(0, size);
  };
  const elf::Symbol& ours = *tables[kOriginal];
  const elf::Symbol* kept = builds.relocation().counterpart(ours);
  if (kept != nullptr &&
      bytes(kOriginal, ours.address, ours.size) != bytes(kPatched, kept->address, kept->size))
    return false;
  if (kept == tables[kPatched] && declared[kOriginal]->type->kind == Kind::kText) return true;
  const auto rests = for_both([&](Side side) {
    const BytesView rest =
        bytes(side, values[side],
              rest_of_row(*declared[side]->type, values[side] - tables[side]->address));
    return rest.substr(0, rest.find_last_not_of('\0') + 1);
  });
  // A variable's bytes are not those of the file. A plain text stands for any that starts alike.
  return std::ranges::all_of(kSides,
                             [&](Side side) {
                               return values[side] < ingame::kRuntimeAddress &&
                                      (rests[side].empty() || !is_text(rests[side]));
                             }) &&
         rests[kOriginal] != rests[kPatched];
}

// The original's symbol, if both are just past it.
const elf::Symbol* constant_ending_at(BuildPair& builds, Both<uint64_t> values) {
  const elf::Symbol* ours = builds.program(kOriginal).file().symbol_at(values[kOriginal] - 1);
  if (ours == nullptr || ours->kind != elf::Symbol::Kind::kObject ||
      values[kOriginal] != ours->address + ours->size)
    return nullptr;
  const elf::Symbol* theirs = builds.relocation().counterpart(*ours);
  return theirs != nullptr && values[kPatched] == theirs->address + theirs->size ? ours : nullptr;
}

// Null if there is none, or it has no debug information.
const Type* type_of_symbol_at(BuildPair& builds, Side side, uint64_t address) {
  const elf::Symbol* symbol = builds.program(side).file().symbol_at(address);
  const auto* declared = symbol != nullptr ? builds.types(side).global(*symbol) : nullptr;
  return declared != nullptr ? declared->type : nullptr;
}

bool starts_with(const Type& type, const Type& wanted) {
  const auto leads_to_it = [&](const Field& part) {
    return part.offset == 0 && starts_with(*part.type, wanted);
  };
  const bool embeds =
      type.kind == Kind::kArray || type.kind == Kind::kText || type.kind == Kind::kOptional;
  return is_same_type(type, wanted) || (embeds && starts_with(*type.element, wanted)) ||
         std::ranges::any_of(type.fields, leads_to_it) ||
         std::ranges::any_of(type.bases, leads_to_it);
}

// Whether the original has a start or a cursor in `table` beside the pointer at `address`.
bool is_in_range_over(Walk& walk, uint64_t address, const elf::Symbol& table) {
  return std::ranges::any_of(std::array<int64_t, 4>{-16, -8, 8, 16}, [&](int64_t distance) {
    const uint64_t at = address + distance;
    if (!walk.worlds[kOriginal].has(at, sizeof at)) return false;
    walk.graph.reads(at, sizeof at);
    return walk.worlds[kOriginal].read(at) - table.address < table.size;
  });
}

// Whether pointers just past `before` mean its end. If another constant starts there, their type
// must fit an array that ends there, and either not fit that constant or be part of a range.
bool are_ends_of(Walk& walk, const elf::Symbol& before, const Match* pointer, uint64_t address,
                 Both<uint64_t> values) {
  BuildPair& builds = walk.builds;
  const auto next =
      for_both([&](Side side) { return builds.program(side).file().symbol_at(values[side]); });
  if (next[kOriginal] == nullptr && next[kPatched] == nullptr) return true;
  const Catalogue::Global* ended = builds.types(kOriginal).global(before);
  const Match* target = pointer != nullptr ? pointer->element : nullptr;
  if (ended == nullptr || target == nullptr ||
      !builds.match(*ended->type, *ended->type)
           .end_of_array_at(ended->type->size, target->original()))
    return false;
  const auto fits_next = [&](Side side) {
    const Type* type = type_of_symbol_at(builds, side, values[side]);
    return type != nullptr && starts_with(*type, *target->types[side]);
  };
  const bool is_next_new = next[kPatched] != nullptr && builds.relocation().is_new(*next[kPatched]);
  return std::ranges::none_of(kSides, fits_next) ||
         (!is_next_new && is_in_range_over(walk, address, before));
}

// They are unequal, and the builds have the same addresses. So they lead to two things, though one
// may be a copy of the other, or the same code under a new name.
bool may_mean_the_same(Walk& walk, const Type* target, Both<const elf::Symbol*> symbols,
                       Both<uint64_t> values) {
  if (target != nullptr && target->is_character &&
      !are_more_than_texts(walk.builds, symbols, values))
    return walk.worlds[kOriginal].text_at(values[kOriginal]) ==
           walk.worlds[kPatched].text_at(values[kPatched]);
  if (symbols[kOriginal] == nullptr || symbols[kPatched] == nullptr) return false;
  const elf::Symbol* const kept = walk.builds.relocation().counterpart(*symbols[kOriginal]);
  return walk.builds.lambdas().may_be_renumbered(*symbols[kOriginal]) ||
         (kept == nullptr
              ? walk.builds.relocation().is_new(*symbols[kPatched])
              : kept == symbols[kPatched] && kept->address != symbols[kOriginal]->address);
}

// __dso_handle, which each exit handler keeps. It has no size, and so no symbol, but points to
// itself.
bool is_programs_handle(const Program& program, uint64_t address) {
  return address >= ingame::kRuntimeAddress && address < ingame::kGlobalsAddress &&
         program.file().from(address).starts_with(
             BytesView(reinterpret_cast<const char*>(&address), sizeof address));
}

// At least one of them is to code or to a constant.
void compare_constant_pointers(Walk& walk, const Match* pointer, uint64_t address,
                               Both<uint64_t> values) {
  BuildPair& builds = walk.builds;
  const Type* target = target_type(pointer, kOriginal);
  if (builds.may_differ_after_zero(values)) {
    return walk.is_unsettled("its literal may go on after a zero, and has other bytes there",
                             texts_of(walk, pointer, values));
  }
  if (builds.are_alike(values[kOriginal], values[kPatched], walk.worlds[kPatched], target)) return;
  if (is_programs_handle(builds.program(kOriginal), values[kOriginal]) &&
      is_programs_handle(builds.program(kPatched), values[kPatched]))
    return;
  const Walk::Texts texts = texts_of(walk, pointer, values);
  const auto symbols =
      for_both([&](Side side) { return builds.program(side).file().symbol_at(values[side]); });
  if (builds.has_same_addresses()) {
    if (!may_mean_the_same(walk, target, symbols, values)) return walk.differs(address, texts);
    return walk.is_unsettled("that may be the same thing, renamed, moved or copied", texts);
  }
  if (builds.relocation().differ_after_a_zero(values[kOriginal], values[kPatched]))
    return walk.is_unsettled("other bytes follow its first zero, and may belong to it", texts);
  if (target != nullptr && target->is_character && !are_more_than_texts(builds, symbols, values)) {
    const auto text = for_both([&](Side side) { return walk.worlds[side].text_at(values[side]); });
    for (const Side side : kSides)
      walk.graph.reads(values[side], text[side].value_or("").size() + 1);
    if (text[kOriginal] && text[kOriginal] == text[kPatched]) return;
    // The end of one text is the start of whatever follows it.
    if (symbols[kOriginal] == nullptr && symbols[kPatched] == nullptr)
      return walk.differs(address, texts);
  }
  if (symbols[kOriginal] != nullptr && builds.lambdas().may_be_renumbered(*symbols[kOriginal]))
    return walk.is_unsettled(
        "the patch adds, removes or reorders lambdas, which have only numbers for names", texts);
  if (const elf::Symbol* before = constant_ending_at(builds, values)) {
    if (are_ends_of(walk, *before, pointer, address, values)) return;
    return walk.is_unsettled("it may mean the end of a constant, or the one that follows that",
                             texts);
  }
  // The patch may only have renamed it, or kept the same thing in another way.
  const bool is_gone = !builds.program(kOriginal).holds(values[kOriginal]) ||
                       !builds.translate(values[kOriginal], target);
  const bool is_new =
      symbols[kPatched] == nullptr || builds.relocation().is_new(*symbols[kPatched]);
  const bool is_row = symbols[kOriginal] != nullptr &&
                      builds.relocation().counterpart(*symbols[kOriginal]) == symbols[kPatched];
  if (is_gone && (is_new || is_row))
    return walk.is_unsettled("what the original points to has no counterpart in the patch", texts);
  if (builds.relocation().is_one_letter_in_both(values[kOriginal], values[kPatched])) {
    if (target == nullptr || target->size != sizeof(char16_t))
      return walk.is_unsettled(
          "it points to a text of one letter, which is the same, or to a 16-bit text, which is not",
          texts);
  }
  walk.differs(address, texts);
}

// What is known already of the memory that two pointers lead to.
struct Acquaintance {
  Id typed = PartGraph::kNone;  // A part that has them at one place, with the type that is wanted.
  bool agrees = false;          // Some part has them at one place, or ends at both.
  bool is_in_storage = false;   // A pool or an arena, which hands its places out as it likes.
  bool is_past_global = false;  // No array of their type. Another global of that type follows.
  bool is_owned = false;
  bool is_in_union = false;
  Id ended = PartGraph::kNone;   // A part in which both are just past one array.
  bool may_start_value = false;  // The original's may lead to what follows that instead.
  bool may_be_in_next = false;   // Or into raw memory there, which the patch has elsewhere.
  std::vector<Id> finders;       // The other targets that have accounted for its block.
  Id rival = PartGraph::kNone;   // A part that has one of them, and pairs it with something else.
};

class TargetComparer {
 public:
  TargetComparer(Walk& walk, const Part& part)
      : walk_(walk),
        count_(part.count),
        is_root_(part.match != nullptr && part.match->original().kind == Kind::kStruct),
        pointer_(is_root_ ? nullptr : part.match),
        values_(part.at),
        at_(part.at),
        match_(is_root_ ? part.match : target_match(part.match)) {}

  void compare() {
    if (is_root_) return compare_after_root();
    if (compare_as_lua() || !find_dynamic_type()) return;
    const Acquaintance known = look_up();
    for (const Id finder : known.finders) walk_.graph.leads_to(finder);
    if (known.ended != PartGraph::kNone && known.may_be_in_next && !known.may_start_value)
      return walk_.is_unsettled("it may mean the end of an array, or what follows that", texts());
    if (known.typed != PartGraph::kNone) return walk_.graph.leads_to(known.typed);
    if (known.is_past_global && !known.agrees && known.rival != PartGraph::kNone)
      return walk_.is_unsettled("it may mean the end of a global, or the one that follows that",
                                texts());
    if (known.rival != PartGraph::kNone && !known.agrees) return report_rival(known);
    const bool is_in_values = known.agrees && !known.is_in_storage;
    // Pairing a block anew for each stale pointer would end by pairing it with every other.
    const bool is_paired_otherwise = known.is_in_storage && !known.agrees;
    if (match_ == nullptr && (is_in_values || known.is_owned || is_paired_otherwise))
      return check_offsets(known);

    const auto blocks =
        for_both([&](Side side) { return walk_.worlds[side].blocks().target_of(at_[side]); });
    if (!is_in_values && has_another_tag(blocks)) {
      if (blocks[kOriginal] && !known.is_in_storage &&
          at_[kOriginal] - blocks[kOriginal]->payload < match_->original().alignment)
        return walk_.differs(at_[kOriginal], texts());
      walk_.is_unsettled("its low bits may be a tag, or its target may not be aligned", texts());
    }
    // Only its type, which nothing vouches for there, would make another place as good.
    if (is_paired_otherwise && walk_.is_part_equal() &&
        (walk_.builds.has_same_addresses() ||
         (at_[kOriginal] - at_[kPatched]) % std::max<uint64_t>(match_->original().alignment, 1) !=
             0))
      check_offsets(known);
    if (!is_in_values) compare_padding(blocks[kOriginal], known);
    if (!blocks[kOriginal] || !blocks[kPatched]) return compare_outside_blocks(blocks, known);
    if (is_plain() && !known.is_owned && !known.agrees && !known.is_in_storage &&
        values_[kOriginal] != values_[kPatched])
      walk_.plainly_held[values_[kOriginal]] = values_[kPatched];
    if (compare_as_view_of_constant({*blocks[kOriginal], *blocks[kPatched]})) return;
    for (const Side side : kSides) {
      walk_.graph.reads(blocks[side]->header(), sizeof(ingame::Block));
      walk_.graph.reads(blocks[side]->end() - std::min(blocks[side]->size, Block::kMostSpareBytes),
                        std::min(blocks[side]->size, Block::kMostSpareBytes));
    }
    const bool is_alone =
        is_whole_object_ || (pointer_ != nullptr && pointer_->original().is_smart_pointer());
    if (match_ != nullptr && (known.is_owned || is_in_values || known.is_in_union))
      return add_value();
    if (match_ != nullptr && is_alone && is_all_of(*blocks[kOriginal]) &&
        (is_whole_object_ || !may_be_subclass({*blocks[kOriginal], *blocks[kPatched]})))
      return add_value();
    compare_blocks({*blocks[kOriginal], *blocks[kPatched]}, known);
  }

 private:
  Walk::Texts texts() { return texts_of(walk_, pointer_, values_); }

  // The root's own fields are a part already.
  void compare_after_root() {
    const auto blocks =
        for_both([&](Side side) { return walk_.worlds[side].blocks().at(at_[side]); });
    bool has_more = open_end_of(match_->original()) != nullptr;
    for (const Side side : kSides) {
      const std::optional<Block>& block = blocks[side];
      if (!block || block->size < match_->size(side)) return;
      walk_.graph.reads(block->header(), sizeof(ingame::Block));
      if (block->is_for(match_->size(side)))
        walk_.graph.reads(at_[side] + match_->size(side), block->size - match_->size(side));
      has_more = has_more || walk_.worlds[side].holds_several(*block, *match_->types[side]);
    }
    if (has_more) compare_tails({*blocks[kOriginal], *blocks[kPatched]});
  }

  bool compare_as_lua() {
    const Type* type = target_type(pointer_, kOriginal);
    if (type == nullptr || type->kind != Kind::kLuaState) return false;
    const auto is_state = [&](Side side) {
      return lua::Reader(walk_.worlds[side]).is_state(at_[side]);
    };
    if (!is_state(kOriginal) || !is_state(kPatched)) return false;
    walk_.leads_to(
        {.form = Form::kLua, .at = at_, .count = static_cast<uint64_t>(lua::Sort::kThread)},
        Stage::kOwner);
    return true;
  }

  // False if the objects are of different classes.
  bool find_dynamic_type() {
    const Type* declared = target_type(pointer_, kOriginal);
    if (declared != nullptr && !declared->is_polymorphic) return true;
    walk_.reads(at_, {sizeof(uint64_t), sizeof(uint64_t)});
    const auto objects =
        for_both([&](Side side) { return walk_.worlds[side].object_at(at_[side]); });
    if (!objects[kOriginal] || !objects[kPatched]) return true;
    const Both<std::string> names{objects[kOriginal]->type->name, objects[kPatched]->type->name};
    if (names[kOriginal] != names[kPatched]) {
      const auto named = [&] { return for_both([&](Side side) { return "a " + names[side]; }); };
      if (walk_.builds.counterpart(*objects[kOriginal]->type) == nullptr) {
        walk_.is_unsettled("the patch renames or removes that class", named);
      } else if (may_be_reused()) {
        walk_.is_unsettled("it may point to memory that was freed and used again", named);
      } else {
        walk_.differs(at_[kOriginal], named);
      }
      return false;
    }
    match_ = &walk_.builds.match(*objects[kOriginal]->type, *objects[kPatched]->type);
    at_ = {objects[kOriginal]->address, objects[kPatched]->address};
    is_whole_object_ = true;
    return true;
  }

  // Whether they lead to one place, but for bits that their target's alignment leaves free.
  bool has_another_tag(const Both<std::optional<Block>>& blocks) const {
    const uint64_t unit = match_ != nullptr ? match_->original().alignment : 1;
    if (unit <= 1 || unit != match_->patched().alignment ||
        at_[kOriginal] % unit == at_[kPatched] % unit)
      return false;
    const auto places = for_both([&](Side side) { return at_[side] / unit * unit; });
    if (!blocks[kOriginal] || !blocks[kPatched])
      return walk_.builds.translate(places[kOriginal]) == places[kPatched];
    return places[kOriginal] - blocks[kOriginal]->payload ==
           places[kPatched] - blocks[kPatched]->payload;
  }

  // A plain pointer that has not changed may have outlived its target, whose memory each world has
  // since given to something else.
  bool may_dangle() const { return is_plain() && walk_.graph.was_reached(walk_.id()); }
  bool is_plain() const { return pointer_ == nullptr || !pointer_->original().is_smart_pointer(); }

  bool may_be_stale() const { return may_dangle() || (is_plain() && is_freed(kOriginal)); }

  // Heaps that have it at one address would have used it again alike.
  bool may_be_reused() const { return may_dangle() && values_[kOriginal] != values_[kPatched]; }

  Acquaintance look_up() const {
    Acquaintance known;
    const PartGraph& graph = walk_.graph;
    graph.for_each_claim(kOriginal, at_[kOriginal] - 1, 2, [&](Id id) { consider(id, known); });
    graph.for_each_claim(kPatched, at_[kPatched], 1, [&](Id id) {
      const Part& part = graph.part(id);
      const uint64_t size = part.count * (part.match != nullptr ? part.match->size(kOriginal) : 1);
      // Values of another size reuse other blocks, so a stale pointer meets them by chance.
      if (at_[kOriginal] - part.at[kOriginal] > size && part.form == Form::kValues &&
          (part.match->same_bytes || !may_be_stale()) &&
          part.match->is_declared_in_patch(
              (at_[kPatched] - part.at[kPatched]) % part.match->size(kPatched),
              match_ != nullptr ? &match_->original() : nullptr))
        known.rival = id;
    });
    if (known.ended != PartGraph::kNone && !known.may_start_value) known.typed = known.ended;
    return known;
  }

  // Its target is then state, even if a constant leads there too.
  bool may_write() const {
    return match_ != nullptr && pointer_ != nullptr && !pointer_->original().points_to_const &&
           walk_.standing() != Standing::kConstant && at_[kOriginal] >= heap_begin();
  }

  void consider(Id id, Acquaintance& known) const {
    const Part& part = walk_.graph.part(id);
    const uint64_t offset = at_[kOriginal] - part.at[kOriginal];
    if (part.standing == Standing::kConstant && may_write()) return;
    // What a pointer led to is known for as long as that pointer's target, which has the rest of
    // the block too, is kept.
    const Id finder = walk_.graph.route(id).from;
    if (walk_.graph.part(finder).form == Form::kTarget) {
      if (finder == walk_.id() || !walk_.graph.is_live(finder)) return;
      if (part.form == Form::kValues) known.finders.push_back(finder);
    }
    if (part.form != Form::kValues) {
      if (offset == part.count) return;
      known.is_in_storage = true;
      known.is_owned = known.is_owned || walk_.graph.route(id).is_owned;
      known.agrees = known.agrees || at_[kPatched] - part.at[kPatched] == offset;
      return;
    }
    if (is_end_of_array_in(part)) known.ended = id;
    const Match& match = *part.match;
    const uint64_t index = offset / match.size(kOriginal);
    const uint64_t start = part.at[kPatched] + index * match.size(kPatched);
    if (index == part.count) {
      // The end of an array is no place to read.
      if (start == at_[kPatched] && !walk_.worlds[kOriginal].object_at(at_[kOriginal]) &&
          at_[kOriginal] >= heap_begin() && is_end_of_block(part))
        known.typed = id;
      if (start == at_[kPatched] && known.ended != id && starts_global()) {
        known.is_past_global = true;
        return;
      }
      known.agrees = known.agrees || start == at_[kPatched];
      return;
    }
    const uint64_t within = offset % match.size(kOriginal);
    // The part is only the base or the first member of the target, which was reached before it.
    if (part.count == 1 && part.at == at_ && match_ != nullptr &&
        match_->size(kOriginal) > match.size(kOriginal) &&
        std::ranges::all_of(
            kSides,
            [&](Side side) { return starts_with(*match_->types[side], *match.types[side]); }) &&
        !match.same_bytes) {
      known.agrees = true;
      return;
    }
    auto place = match.place_of(within, match_ != nullptr ? &match_->original() : nullptr);
    using enum Match::Place::Holds;
    const auto holds =
        place ? place->holds(match_ != nullptr ? &match_->original() : nullptr) : kNo;
    known.may_start_value = known.may_start_value || holds == kYes;
    known.may_be_in_next = known.may_be_in_next ||
                           (holds == kPerhaps && start + place->patched_offset != at_[kPatched]);
    // A whole object is no other's base, though it may be in a slot that was made for one.
    const bool is_in_slot = place && place->is_wanted && is_whole_object_ &&
                            !is_same_type(place->match->original(), match_->original());
    if (is_in_slot) place->is_wanted = false;
    const bool is_storage =
        is_in_slot || (place && !place->is_wanted && place->match->original().is_storage());
    const bool agrees = (place && start + place->patched_offset == at_[kPatched]) ||
                        (match_ == nullptr && match.has_part_at({within, at_[kPatched] - start}));
    known.is_in_storage = known.is_in_storage || is_storage;
    known.is_in_union =
        known.is_in_union || (place && place->match->original().kind == Kind::kUnion);
    known.is_owned = known.is_owned || walk_.graph.route(id).is_owned;
    known.agrees = known.agrees || agrees;
    if (agrees && (match_ == nullptr ? !is_storage : place->is_wanted)) known.typed = id;
    if (!agrees && !is_storage) known.rival = id;
  }

  // Whether both are just past one of its arrays. In a longer array, a cursor may be short of that.
  bool is_end_of_array_in(const Part& part) const {
    const Type* element = target_type(pointer_, kOriginal);
    const uint64_t offset = at_[kOriginal] - part.at[kOriginal];
    if (element == nullptr || is_whole_object_ || is_span() || offset == 0) return false;
    const uint64_t index = (offset - 1) / part.match->size(kOriginal);
    const std::optional<Match::End> end =
        part.match->end_of_array_at(offset - index * part.match->size(kOriginal), *element);
    const uint64_t patched = at_[kPatched] - part.at[kPatched] - index * part.match->size(kPatched);
    return end && (patched == end->of_array || patched == end->after_as_many);
  }

  // Whether either leads to a global that starts with a value of its type.
  bool starts_global() const {
    return match_ != nullptr && std::ranges::any_of(kSides, [&](Side side) {
             const Type* next = type_of_symbol_at(walk_.builds, side, at_[side]);
             return next != nullptr && starts_with(*next, *match_->types[side]);
           });
  }

  uint64_t heap_begin() const {
    return walk_.worlds[kOriginal].read(ingame::kWorldAddress +
                                        offsetof(ingame::WorldHeader, heap_begin));
  }

  // Whether the part that ends at the target is a vector's elements, or has its block to itself.
  // One world's block may have room for another value by chance.
  bool is_end_of_block(const Part& part) const {
    const auto is_full = [&](Side side) {
      const std::optional<Block> block = walk_.worlds[side].blocks().at(part.at[side]);
      return block && block->end() - at_[side] < part.match->size(side);
    };
    return !walk_.graph.route(walk_.id()).is_owned && match_ == part.match &&
           std::ranges::any_of(kSides, is_full);
  }

  bool is_freed(Side side) const {
    return at_[side] >= heap_begin() && !walk_.worlds[side].blocks().target_of(at_[side]);
  }

  void report_rival(const Acquaintance& known) {
    // With no type, it suits whatever the other world has put in that memory since.
    if (match_ == nullptr && is_plain() && (is_freed(kOriginal) || is_freed(kPatched)) &&
        !walk_.builds.program(kOriginal).definition().owns_its_memory)
      return walk_.is_unsettled("it points to freed memory in one world", texts());
    if (walk_.graph.route(known.rival).is_owned && is_plain()) {
      if (may_dangle()) return note_as_stale();
      // It may have been there all along: no part is kept while the worlds are alike.
      if (values_[kOriginal] == values_[kPatched])
        return walk_.is_unsettled("it may point to memory that was freed and used again", texts());
    }
    const Standing standing = walk_.graph.part(known.rival).standing;
    if (standing == Standing::kConstant && walk_.has_redefined_constants() && match_ != nullptr) {
      // The patch may have moved the row, which is then known by its contents.
      const Walk::Within row(walk_, Standing::kDoubtful);
      return walk_.leads_to({.form = Form::kSlice, .match = match_, .at = at_}, Stage::kOwned);
    }
    if (standing == Standing::kDoubtful)
      return walk_.is_unsettled("nothing shows what it points to", texts());
    walk_.differs_from(known.rival, at_[kOriginal], texts());
  }

  // For a pointer of no known type, which has only its place to be compared by.
  void check_offsets(const Acquaintance& known) {
    if (!known.agrees)
      walk_.is_unsettled("it points to another place in memory of no known type", texts());
  }

  void compare_outside_blocks(const Both<std::optional<Block>>& blocks, const Acquaintance& known) {
    const bool is_global = at_[kOriginal] < heap_begin() ||
                           walk_.builds.program(kOriginal).definition().owns_its_memory;
    if (is_global && !blocks[kPatched]) {
      if (match_ != nullptr && (known.is_in_storage || !known.agrees)) add_value();
      return;
    }
    // Freed memory holds nothing, but it may be used again.
    walk_.reads(at_, {1, 1});
    if (!blocks[kOriginal] && !blocks[kPatched]) return note_as_stale();
    if (was_plainly_held() || !may_be_reused())
      walk_.is_unsettled("it points to freed memory in one world", texts());
  }

  // If so, a block that only one world has is not one that was freed in both and used again.
  bool was_plainly_held() const {
    const auto held = walk_.plainly_held.find(values_[kOriginal]);
    return held != walk_.plainly_held.end() && held->second == values_[kPatched];
  }

  void note_as_stale() {
    if (was_plainly_held()) walk_.plainly_held.erase(values_[kOriginal]);
  }

  bool fits(Side side) const {
    return walk_.worlds[side].has(at_[side], count_ * match_->size(side));
  }

  // A shared_ptr's counts come before its object.
  bool is_all_of(const Block& block) const {
    return Block{at_[kOriginal], block.end() - at_[kOriginal]}.is_for(match_->size(kOriginal)) &&
           (at_[kOriginal] - block.payload <=
            std::max(sizeof(ingame::Block), match_->original().alignment));
  }

  bool is_span() const { return pointer_ != nullptr && pointer_->original().kind == Kind::kSpan; }
  bool is_all_in_span(Both<Block> blocks) const {
    return std::ranges::all_of(kSides, [&](Side side) {
      const uint64_t used = count_ * match_->size(side);
      return at_[side] == blocks[side].payload && blocks[side].is_for(used) &&
             is_zeroes(walk_.worlds[side].bytes(at_[side] + used, blocks[side].size - used));
    });
  }

  // What a block is rounded up by is zeros.
  bool may_be_subclass(Both<Block> blocks) const {
    return std::ranges::any_of(kSides, [&](Side side) {
      return at_[side] == blocks[side].payload &&
             walk_.worlds[side].holds_several(blocks[side], *match_->types[side]);
    });
  }

  // Another struct may keep members in this one's padding. So may a copy leave stale bytes.
  void compare_padding(const std::optional<Block>& block, const Acquaintance& known) {
    if (match_ == nullptr || !match_->same_bytes || !fits(kOriginal) || !fits(kPatched)) return;
    for (const auto& [holder, field] : walk_.worlds[kOriginal].tenants_of(match_->original())) {
      if (!known.is_in_storage && (!block || holder->size > block->end() - at_[kOriginal]))
        continue;
      const uint64_t size = std::min(field->type->size, match_->size(kOriginal) - field->offset);
      const auto at = for_both([&, field = field](Side side) { return at_[side] + field->offset; });
      walk_.reads(at, {size, size});
      if (walk_.worlds[kOriginal].bytes(at[kOriginal], size) ==
          walk_.worlds[kPatched].bytes(at[kPatched], size))
        continue;
      return walk_.is_unsettled(fmt::format("its padding differs, in which a subclass may keep "
                                            "members, or a struct that starts alike: {}::{}",
                                            holder->name, field->name),
                                texts());
    }
  }

  // As a span of another constant, it has only its place to be compared by.
  bool compare_as_view_of_constant(Both<Block> blocks) {
    if (!is_span() || !pointer_->original().points_to_const ||
        !walk_.constant_bytes.contains({blocks[kOriginal].payload, blocks[kPatched].payload}))
      return false;
    if (at_[kOriginal] - blocks[kOriginal].payload != at_[kPatched] - blocks[kPatched].payload)
      walk_.differs(at_[kOriginal], texts());
    return true;
  }

  void add_value() {
    const bool is_owner = pointer_ != nullptr && pointer_->original().is_smart_pointer();
    if (fits(kOriginal) && fits(kPatched))
      walk_.leads_to({.form = Form::kValues, .match = match_, .at = at_, .count = count_},
                     Stage::kOwned, is_owner, count_ > 1 ? 0 : PartGraph::Route::kNoIndex);
  }

  void compare_blocks(Both<Block> blocks, const Acquaintance& known) {
    const Both<uint64_t> starts{blocks[kOriginal].payload, blocks[kPatched].payload};
    const Both<uint64_t> sizes{blocks[kOriginal].size, blocks[kPatched].size};
    const bool are_apart =
        std::max(sizes[kOriginal], sizes[kPatched]) - std::min(sizes[kOriginal], sizes[kPatched]) >
        Block::kMostSpareBytes;
    const bool is_suspect = are_apart && walk_.builds.changes().empty() &&
                            (match_ == nullptr || match_->same_bytes) && may_be_reused();
    const Walk::Within suspect(
        walk_, is_suspect ? std::max(walk_.standing(), Standing::kDoubtful) : walk_.standing());
    // If bytes become wider numbers and take no more room, they were never numbers.
    if (match_ != nullptr && match_->original().is_byte() && sizes[kOriginal] == sizes[kPatched] &&
        !blocks[kOriginal].is_for(1))
      match_ = nullptr;
    // An arena would pass for a longer array, whose elements a patch has not really changed.
    const bool may_be_in_arena = is_span() && match_ != nullptr && !match_->same_bytes;
    if (may_be_in_arena && is_all_in_span(blocks)) return add_value();
    if (compare_as_counted_in_one_world(blocks)) return;
    // An array of structs may well end in one byte each, but hardly in a text of one character.
    const Field* one = match_ != nullptr ? last_array_of_one(match_->original()) : nullptr;
    const bool is_header = one != nullptr && one->type->kind == Kind::kText && match_->same_bytes &&
                           at_ == starts && !is_span();
    if (match_ != nullptr && !is_whole_object_ && !may_be_in_arena && !is_header &&
        compare_contents(blocks))
      return;
    const bool is_foreign = target_type(pointer_, kOriginal) != nullptr &&
                            target_type(pointer_, kOriginal)->kind >= Kind::kForeign;
    const Walk::Within block(walk_, std::max(walk_.standing(), at_ != starts ? Standing::kDoubtful
                                                               : is_foreign  ? Standing::kForeign
                                                                            : Standing::kDeclared));
    if (match_ == nullptr) {
      if (!known.agrees && at_[kOriginal] - starts[kOriginal] != at_[kPatched] - starts[kPatched])
        check_offsets(known);
      // What follows a text's end is either left from a longer one, or data.
      const Walk::Within rest(walk_, starts_equal_texts(sizes)
                                         ? std::max(walk_.standing(), Standing::kDoubtful)
                                         : walk_.standing());
      return compare_storage(walk_, starts, sizes);
    }
    {
      const Walk::Within value(walk_, walk_.graph.part(walk_.id()).standing);
      add_value();
    }
    if (at_ != starts || is_span()) return compare_storage(walk_, starts, sizes);
    compare_tails(blocks);
  }

  // `new T[n]` puts n before the array only in a build whose T has a destructor.
  bool compare_as_counted_in_one_world(Both<Block> blocks) {
    if (match_ == nullptr || is_whole_object_ || !pointer_->has_retyped_element) return false;
    const Side plain = is_trivial(match_->original()) ? kOriginal : kPatched;
    const Side counted = plain == kOriginal ? kPatched : kOriginal;
    const std::optional<Run> run =
        walk_.worlds[counted].array_after_count(*match_->types[counted], at_[counted]);
    if (!run || at_[plain] != blocks[plain].payload ||
        !blocks[plain].is_for(run->count * match_->size(plain)))
      return false;
    compare_arrays(*match_, at_,
                   for_both([&](Side side) { return blocks[side].end() - at_[side]; }), true);
    return true;
  }

  bool starts_equal_texts(Both<uint64_t> sizes) {
    const Type* type = target_type(pointer_, kOriginal);
    if (type == nullptr || !type->is_character ||
        std::max(sizes[kOriginal], sizes[kPatched]) > kLargestTextBuffer)
      return false;
    walk_.reads(at_, sizes);
    const auto texts = for_both([&](Side side) { return walk_.worlds[side].text_at(at_[side]); });
    return texts[kOriginal] && texts[kOriginal] == texts[kPatched] && !texts[kOriginal]->empty() &&
           texts[kOriginal]->size() < sizes[kOriginal] && is_text(*texts[kOriginal]);
  }

  // What follows a struct in its block: a flexible array, or the rest of a larger struct.
  void compare_tails(Both<Block> blocks) {
    const Field* flexible = open_end_of(match_->original());
    const bool is_open = flexible != nullptr && !match_->members.empty() &&
                         match_->members.back().fields[kOriginal] == flexible;
    const auto tails = for_both([&](Side side) {
      const uint64_t start = is_open ? match_->members.back().fields[side]->offset
                                     : end_of_fields(*match_->types[side]);
      return blocks[side].payload + std::min(start, blocks[side].size);
    });
    const auto sizes = for_both([&](Side side) { return blocks[side].end() - tails[side]; });
    if (is_open) {
      const Walk::Within field(walk_, PathPart{flexible->name});
      const Match* element = match_->members.back().match->element;
      if (element == nullptr || element->original().is_byte())
        return compare_storage(walk_, tails, sizes);
      return compare_arrays(*element, tails, sizes, true);
    }
    const Walk::Within rest(walk_, PathPart{"(rest of its block)"});
    compare_storage(walk_, tails, sizes);
  }

  // As many as both have room for. A larger block is only more capacity, while the rest is zeros.
  void compare_arrays(const Match& element, Both<uint64_t> first, Both<uint64_t> sizes,
                      bool has_indexes) {
    const uint64_t count = std::min(sizes[kOriginal] / element.size(kOriginal),
                                    sizes[kPatched] / element.size(kPatched));
    if (count > 0) {
      walk_.leads_to({Form::kValues, count > 1 ? Standing::kInferred : Standing::kDeclared,
                      &element, first, count},
                     Stage::kOwned, false, has_indexes ? 0 : PartGraph::Route::kNoIndex);
    }
    for (const Side side : kSides) {
      const uint64_t used = count * element.size(side);
      walk_.graph.reads(first[side] + used, sizes[side] - used);
      if (!is_zeroes(walk_.worlds[side].bytes(first[side] + used, sizes[side] - used)))
        walk_.is_unsettled("its block is longer in one world, and the rest is in use or was",
                           texts());
    }
  }

  // make_shared puts its counts after the elements of an array.
  bool ends_in_counts(const Block& block) const {
    const TypedWorld& world = walk_.worlds[kOriginal];
    const uint64_t size = std::min(block.size, kMostCountsBytes + match_->size(kOriginal));
    bool found = false;
    for_each_word(world, block.end() - size, size, [&](uint64_t /*at*/, uint64_t word) {
      const elf::Symbol* vtable = world.program().file().symbol_at(word);
      found = found || (vtable != nullptr && vtable->name.starts_with("_ZTVSt17_Sp_counted_array"));
    });
    return found;
  }

  // If the pointer's type accounts for both blocks in one way.
  bool compare_contents(Both<Block> blocks) {
    const auto runs = for_both([&](Side side) {
      return walk_.worlds[side].contents_of(blocks[side], *match_->types[side], at_[side]);
    });
    if (!runs[kOriginal] || !runs[kPatched] ||
        runs[kOriginal]->type->name != runs[kPatched]->type->name)
      return false;
    const Match& element = walk_.builds.match(*runs[kOriginal]->type, *runs[kPatched]->type);
    const auto indexes = for_both(
        [&](Side side) { return (at_[side] - blocks[side].payload) / element.size(side); });
    if (indexes[kOriginal] != indexes[kPatched]) return false;
    const bool is_array =
        indexes[kOriginal] > 0 || std::ranges::any_of(kSides, [&](Side side) {
          return walk_.worlds[side].holds_several(blocks[side], *element.types[side]);
        });
    // What lies before the pointer may be a header, whose fields have not moved as an element's
    // have.
    const bool may_be_mistyped =
        (!element.same_bytes && (indexes[kOriginal] > 0 || ends_in_counts(blocks[kOriginal]))) ||
        walk_.builds.may_be_taken_for(element, blocks[kOriginal].size);
    const Walk::Within guessed(walk_, is_array && may_be_mistyped
                                          ? std::max(walk_.standing(), Standing::kDoubtful)
                                          : walk_.standing());
    std::optional<Walk::Within> whole;
    if (indexes[kOriginal] > 0) whole.emplace(walk_, PathPart{"(its array)"});
    if ((is_array || last_array_of_one(element.original()) != nullptr) &&
        !pointer_->original().points_to_array && !is_span()) {
      lead_to_padding(walk_, element, {blocks[kOriginal].payload, blocks[kPatched].payload},
                      std::min(runs[kOriginal]->count, runs[kPatched]->count));
    }
    if (is_array || &element != match_ || runs[kOriginal]->count == 1) {
      compare_arrays(element, {blocks[kOriginal].payload, blocks[kPatched].payload},
                     {blocks[kOriginal].size, blocks[kPatched].size}, is_array);
    } else {
      add_value();  // The rest is zeros, which this part has read.
    }
    return true;
  }

  Walk& walk_;
  const uint64_t count_;  // Of the values that are known to be there.
  const bool is_root_;
  const Match* const pointer_;
  const Both<uint64_t> values_;
  Both<uint64_t> at_;
  const Match* match_;
  bool is_whole_object_ = false;
};

// A set is made at its first use. So one that only one world has yet is no difference, as long as
// the variables that both builds have are still at their first values.
bool is_unused_set_of_thread_locals(Walk& walk, const Match* pointer, Both<uint64_t> values) {
  const Match* set = pointer != nullptr ? pointer->element : nullptr;
  const Side side = values[kOriginal] == 0 ? kPatched : kOriginal;
  if (set == nullptr || set->original().name != "thread_local" ||
      (values[kOriginal] != 0 && values[kPatched] != 0))
    return false;
  walk.graph.reads(values[side], set->size(side));
  const elf::Section* section = walk.builds.program(side).file().section(".tdata");
  Bytes first_values(section != nullptr ? section->data : BytesView());
  first_values.resize(set->size(side));
  return std::ranges::all_of(set->members, [&](const Match::Member& member) {
    const Field& field = *member.fields[side];
    return walk.worlds[side].bytes(values[side] + field.offset, field.type->size) ==
           BytesView(first_values).substr(field.offset, field.type->size);
  });
}

// A pthread_t leads to the thread's record, which ThreadComparer has. False if neither is one.
bool compare_as_threads(Walk& walk, Both<uint64_t> values) {
  if (walk.thread_blocks[kOriginal].empty()) return false;
  const auto numbers = for_both([&](Side side) {
    const std::optional<Block> block = walk.worlds[side].blocks().target_of(values[side]);
    const auto found = walk.thread_blocks[side].find(block ? block->payload : 1);
    return found != walk.thread_blocks[side].end() ? found->second : 0;
  });
  if (numbers == Both<uint32_t>{}) return false;
  walk.graph.reads(ingame::kThreadStacksAddress, 1);
  if (numbers[kOriginal] == numbers[kPatched]) return true;
  walk.is_unsettled("it may be the id of a thread that has been joined", [&] {
    return for_both([&](Side side) {
      return numbers[side] != 0 ? fmt::format("thread {}", numbers[side]) : "no thread";
    });
  });
  return true;
}

bool is_in_one_build(BuildPair& builds, Side side, uint64_t address) {
  const elf::Symbol* symbol = builds.program(side).file().symbol_at(address);
  return symbol != nullptr &&
         (side == kOriginal ? builds.relocation().counterpart(*symbol) == nullptr
                            : builds.relocation().is_new(*symbol));
}

}  // namespace

void compare_pointers(Walk& walk, const Match* pointer, uint64_t address, Both<uint64_t> values,
                      uint64_t count) {
  const auto is_in_world = [&](Side side) {
    return values[side] >= ingame::kGlobalsAddress && walk.worlds[side].has(values[side]);
  };
  const auto is_address = [&](Side side) {
    return is_in_world(side) || walk.builds.program(side).holds(values[side]);
  };
  if (pointer != nullptr && pointer->has_retyped_element && is_address(kOriginal) &&
      is_address(kPatched)) {
    if (const auto& widened = walk.builds.retyped_pointers().widened(*pointer)) {
      pointer = widened->pointer;
      for (const Side side : kSides) values[side] -= widened->offsets[side];
    }
  }
  if (is_in_world(kOriginal) && is_in_world(kPatched)) {
    const bool is_owner = pointer != nullptr && pointer->original().is_smart_pointer();
    // An ignored value takes with it only what it alone holds.
    if (walk.is_ignored() && (!is_owner || pointer->original().kind != Kind::kOwner)) return;
    const Match* target = target_match(pointer);
    Stage stage = Stage::kUntyped;
    if (is_owner && walk.worlds[kOriginal].shared_object(pointer->original(), address)) {
      stage = Stage::kShared;  // After the object that it points into.
    } else if (is_owner || (pointer != nullptr && pointer->element != nullptr &&
                            pointer->element->original().kind == Kind::kLuaState)) {
      stage = Stage::kOwner;
    } else if (target != nullptr && !target->original().is_number()) {
      stage = Stage::kWholeBlock;
    }
    // What a constant points to is constant only if it says so. A pointer's type is declared even
    // where its holder's was inferred, as far as the value at its very address goes.
    const bool leads_to_state = walk.standing() == Standing::kConstant && pointer != nullptr &&
                                !pointer->original().points_to_const;
    const Walk::Within standing(walk, leads_to_state || walk.standing() == Standing::kInferred
                                          ? Standing::kDeclared
                                          : walk.standing());
    return walk.leads_to({.form = Form::kTarget, .match = pointer, .at = values, .count = count},
                         stage);
  }
  if (walk.compare_pointers_to_stacks && std::ranges::all_of(values, ingame::is_on_thread_stack))
    return walk.compare_pointers_to_stacks(values);
  const auto is_sentinel = [&](Side side) {
    return values[side] + kLargestSentinel < 2 * kLargestSentinel ||
           ingame::is_on_thread_stack(values[side]);
  };
  if (is_address(kOriginal) && is_address(kPatched))
    return compare_constant_pointers(walk, pointer, address, values);
  if (values[kOriginal] == values[kPatched] ||
      is_unused_set_of_thread_locals(walk, pointer, values))
    return;
  const auto texts = texts_of(walk, pointer, values);
  if ((is_sentinel(kOriginal) || is_address(kOriginal)) &&
      (is_sentinel(kPatched) || is_address(kPatched)))
    return walk.differs(address, texts);
  if (!compare_as_addresses(walk, address, values))
    walk.is_unsettled("it points outside the world", texts);
}

// A count that no owner explains is a reference that has leaked, or was dropped twice.
static void compare_owner_counts(Walk& walk, Both<uint64_t> at) {
  const auto places =
      for_both([&](Side side) { return owner_count_address(walk.worlds[side], at[side]); });
  if (places[kOriginal] == 0 || places[kPatched] == 0 || !walk.compares_all_owners()) return;
  walk.reads(places, {sizeof(uint32_t), sizeof(uint32_t)});
  const auto counts =
      for_both([&](Side side) { return walk.worlds[side].read<uint32_t>(places[side]); });
  if (counts[kOriginal] == counts[kPatched]) return;
  const Walk::Within within(walk, PathPart{"(owners)"});
  walk.is_unsettled("no value holds the odd reference", [&] {
    return for_both([&](Side side) { return std::to_string(counts[side]); });
  });
}

void compare_what_is_shared(Walk& walk, const Match& pointer, Both<uint64_t> at) {
  if (walk.is_ignored()) return;
  compare_owner_counts(walk, at);
  const auto compare = [&](const Both<std::optional<Run>>& values, Form form, Stage stage,
                           std::string_view otherwise) {
    if (!values[kOriginal] && !values[kPatched]) return;
    if (!values[kOriginal] || !values[kPatched] ||
        values[kOriginal]->type->name != values[kPatched]->type->name)
      return walk.is_unsettled(otherwise, [] { return Both<std::string>(); });
    walk.leads_to({.form = form,
                   .match = &walk.builds.match(*values[kOriginal]->type, *values[kPatched]->type),
                   .at = {values[kOriginal]->address, values[kPatched]->address}},
                  stage, true);
  };
  const auto counts =
      for_both([&](Side side) { return walk.worlds[side].read(at[side] + sizeof(uint64_t)); });
  for (const Side side : kSides) {
    if (walk.worlds[side].has(counts[side], sizeof(uint64_t)))
      walk.graph.reads(counts[side], sizeof(uint64_t));
  }
  compare(for_both([&](Side side) {
            return walk.worlds[side].shared_object(*pointer.types[side], at[side]);
          }),
          Form::kShared, Stage::kShared, "it was made for another class");
  const auto deleters = for_both([&](Side side) { return walk.worlds[side].deleter_of(at[side]); });
  // A sort of deleter that only one build has is like such a field.
  const Side side = deleters[kOriginal] ? kOriginal : kPatched;
  if (deleters[kOriginal].has_value() != deleters[kPatched].has_value() &&
      is_in_one_build(walk.builds, side, walk.worlds[side].read(counts[side])))
    return;
  const Walk::Within deleter(walk, PathPart{"(deleter)"});
  compare(deleters, Form::kSlice, Stage::kOwned, "it is another deleter");
}

// By now any pointer to the whole object has given it its path, by which it may be ignored.
void compare_shared_object(Walk& walk, const Part& part) {
  walk.leads_to({.form = Form::kValues, .match = part.match, .at = part.at}, Stage::kOwned, true);
}

void compare_target(Walk& walk, const Part& part) {
  // A swap of scripts changes those bytes, and only a stale pointer leads to them without a type.
  if (walk.is_luas_own && part.at[kOriginal] == part.at[kPatched] &&
      (part.match == nullptr || part.match->original().element == nullptr)) {
    const std::optional<Block> block =
        walk.worlds[kOriginal].blocks().target_of(part.at[kOriginal]);
    if (block && walk.is_luas_own(block->payload))
      return walk.graph.reads(block->header(), block->end() - block->header());
  }
  if (!compare_as_threads(walk, part.at)) TargetComparer(walk, part).compare();
}

}  // namespace tickrec::types
