// Compares values by their types, as far as their own bytes go.
#include <ucontext.h>

#include <algorithm>

#include "base/error.hpp"
#include "state/compare/guessed_globals.hpp"
#include "state/compare/walk.hpp"
#include "state/types/elements.hpp"
#include "state/types/number.hpp"
#include "state/types/pools.hpp"

namespace tickrec::types {
namespace {

using Form = Part::Form;
using Stage = Walk::Stage;
using Weight = Finding::Weight;

// A change has so many bytes compared again. Each part costs about as much as comparing them does.
constexpr uint64_t kLargestPartBytes = ingame::kPageBytes;
// Fewer, if any of them could be a pointer, each of which costs a look-up.
constexpr uint64_t kLargestLinkedBytes = 512;
// Larger runs are cut into this many, again and again, so that no part leads to very many.
constexpr uint64_t kSlicesInARun = 16;

Both<uint64_t> sizes_of(const Match& match, uint64_t count = 1) {
  return for_both([&](Side side) { return count * match.size(side); });
}

Both<uint64_t> element_at(const Match& match, Both<uint64_t> first, uint64_t index) {
  return for_both([&](Side side) { return first[side] + index * match.size(side); });
}

Both<uint64_t> member_at(const Match::Member& member, Both<uint64_t> at) {
  return for_both([&](Side side) { return at[side] + member.fields[side]->offset; });
}

bool is_large(const Match& match) { return match.size(kOriginal) > kLargestPartBytes; }

Walk::Texts texts_of(Walk& walk, const Match& match, const Both<uint64_t>& at) {
  return [&] {
    return for_both([&](Side side) { return walk.text_of(side, *match.types[side], at[side]); });
  };
}

// A large value is a part of its own, so that what holds it need not read it.
void compare_embedded(Walk& walk, const Match& match, Both<uint64_t> at, bool has_been_read) {
  if (is_large(match))
    return walk.leads_to({.form = Form::kSlice, .match = &match, .at = at}, Stage::kOwned);
  if (!has_been_read) walk.reads(at, sizes_of(match));
  compare_value(walk, match, at);
}

// Of two numbers that are not equal, as a clause.
std::optional<std::string> why_it_may_mean_the_same(const Walk& walk, const Match& match,
                                                    Both<BytesView> bytes) {
  if (match.original().kind == Kind::kFloat || match.patched().kind == Kind::kFloat)
    return std::nullopt;
  const auto values =
      for_both([&](Side side) { return integer_of(*match.types[side], bytes[side]); });
  if (share_a_name(match.original(), values[kOriginal], match.patched(), values[kPatched]) &&
      !renumber(match.original(), values[kOriginal], match.patched()))
    return "it has several names, which the patch gives different numbers";
  for (const RenumberedName& renumbered : walk.builds.renumbered_names()) {
    if (match.original().kind != Kind::kEnum && renumbered.may_explain(values))
      return "the patch renumbers " + renumbered.name;
  }
  return std::nullopt;
}

// For values that are unequal. If they lie in a word that is an address in both worlds, their type
// is not that of the memory, as behind a pointer that has outlived its target. False if they do
// not.
bool compare_as_parts_of_addresses(Walk& walk, Both<uint64_t> at) {
  constexpr uint64_t kWord = sizeof(uint64_t);
  const auto starts = for_both([&](Side side) { return at[side] / kWord * kWord; });
  if (at[kOriginal] % kWord != at[kPatched] % kWord || !std::ranges::all_of(kSides, [&](Side side) {
        return walk.worlds[side].has(starts[side], kWord);
      }))
    return false;
  const auto words = for_both([&](Side side) { return walk.worlds[side].read(starts[side]); });
  // With any bit above an address's own, they are more likely numbers.
  if (words[kOriginal] == words[kPatched] || words[kOriginal] >> Walk::kAddressBits != 0)
    return false;
  walk.reads(starts, {kWord, kWord});
  const Walk::Within misread(
      walk, "it is a part of an address, as if its memory was freed and used again");
  return compare_as_addresses(walk, starts[kOriginal], words);
}

void compare_numbers(Walk& walk, const Match& match, Both<uint64_t> at) {
  const auto bytes =
      for_both([&](Side side) { return walk.worlds[side].bytes(at[side], match.size(side)); });
  // An integer may be a pointer. So may any word whose type was only inferred.
  const bool may_be_in_pointer =
      walk.standing() == Standing::kInferred ||
      (match.size(kOriginal) == 8 && match.original().kind != Kind::kFloat);
  if (may_be_in_pointer && match.same_bytes && at[kOriginal] % 8 == at[kPatched] % 8) {
    const auto words =
        for_both([&](Side side) { return walk.worlds[side].read(at[side] / 8 * 8); });
    if (compare_as_addresses(walk, at[kOriginal], words)) return;
  }
  if (are_equal_numbers(match.original(), bytes[kOriginal], match.patched(), bytes[kPatched]))
    return;
  if (match.same_bytes && compare_as_parts_of_addresses(walk, at)) return;

  Weight weight = match.original().kind == Kind::kInt || match.original().kind == Kind::kUint
                      ? Weight::kNumberDiffers
                      : Weight::kDiffers;
  const Scalar patched = decode_number(match.patched(), bytes[kPatched]);
  if (const auto* name = std::get_if<std::string>(&patched);
      name != nullptr && match.original().enumerator_value(*name) == nullptr)
    weight = Weight::kNewEnumerator;
  if (const auto reason = why_it_may_mean_the_same(walk, match, bytes))
    return walk.is_unsettled(*reason, texts_of(walk, match, at));
  // An unsigned -1 means "none" as often as it is a number.
  if (match.original().kind == Kind::kUint && match.size(kOriginal) != match.size(kPatched) &&
      bytes[kOriginal].find_first_not_of('\xff') == BytesView::npos) {
    return walk.is_unsettled("the patch changes its width, and it may be -1",
                             texts_of(walk, match, at));
  }
  walk.differs(at[kOriginal] | (match.original().first_bit + uint64_t{1}) << Walk::kAddressBits,
               texts_of(walk, match, at), weight);
}

void compare_text(Walk& walk, const Match& match, Both<uint64_t> at) {
  const auto texts = for_both([&](Side side) {
    const BytesView all = walk.worlds[side].bytes(at[side], match.size(side));
    return all.substr(0, all.find('\0'));
  });
  if (!is_text(texts[kOriginal]) || !is_text(texts[kPatched])) {
    compare_lost_elements(walk, match, at[kOriginal]);
    return compare_storage(walk, at, sizes_of(match));
  }
  const bool is_short =
      texts[kOriginal].size() < sizeof(uint64_t) - at[kOriginal] % sizeof(uint64_t);
  if (texts[kOriginal] != texts[kPatched] && !(is_short && compare_as_parts_of_addresses(walk, at)))
    return walk.differs(at[kOriginal], texts_of(walk, match, at));
  // What follows a text's end is either left from a longer one, or data.
  const Walk::Within rest(walk, texts[kOriginal].empty()
                                    ? walk.standing()
                                    : std::max(walk.standing(), Standing::kDoubtful));
  compare_storage(walk, at, sizes_of(match));
}

void compare_padding(Walk& walk, const Match& match, Both<uint64_t> at) {
  std::vector<std::pair<uint64_t, uint64_t>> taken{{match.size(kOriginal), 0}};
  for (const Field& field : match.original().fields)
    taken.emplace_back(field.offset, field.type->size);
  std::ranges::sort(taken);
  const Walk::Within doubtful(walk, std::max(walk.standing(), Standing::kDoubtful));
  uint64_t end = 0;
  for (const auto& [offset, size] : taken) {
    if (offset > end)
      compare_storage(walk, {at[kOriginal] + end, at[kPatched] + end},
                      {offset - end, offset - end});
    end = std::max(end, offset + size);
  }
}

// As a delegate does: only its function knows what its other members hold, and the patch changes
// that.
bool hides_changed_type(Walk& walk, const Match& match, uint64_t address) {
  return !walk.builds.changes().empty() &&
         std::ranges::any_of(match.original().fields, [&](const Field& field) {
           const Type* target = field.type->is_pointer() ? field.type->element : nullptr;
           if (target == nullptr || target->kind != Kind::kCode) return false;
           const elf::Symbol* code = walk.builds.program(kOriginal).file().symbol_at(
               walk.worlds[kOriginal].read(address + field.offset));
           return code != nullptr && walk.builds.change_behind(*code) != nullptr;
         });
}

// A slot may be free though nothing shows it. What its members owned may then have been freed, and
// its first word may be a link.
bool may_be_left_over(const Match& slot, const Match::Member& member) {
  const uint64_t offset =
      std::min(member.fields[kOriginal]->offset, member.fields[kPatched]->offset);
  return !is_trivial(member.match->original()) ||
         (offset < sizeof(uint64_t) && !slot.keeps_first_word());
}

// Its other members say only how its deque is cut into blocks. So does the place of an end.
bool compare_as_deque_iterator(Walk& walk, const Match& match, Both<uint64_t> at) {
  if (!match.original().name.starts_with("_Deque_iterator<") || match.members.empty()) return false;
  const Match::Member& current = match.members.front();
  const Match* element = current.match->element;
  if (current.fields[kOriginal]->name != "_M_cur" || element == nullptr) return false;
  const Walk::Within field(walk, PathPart{current.fields[kOriginal]->name});
  const Walk::Within resized(walk,
                             element->size(kOriginal) != element->size(kPatched)
                                 ? "it may be the end of a deque whose elements the patch resizes"
                                 : nullptr);
  compare_value(walk, *current.match, member_at(current, at));
  return true;
}

void compare_struct(Walk& walk, const Match& match, Both<uint64_t> at, bool is_slot = false) {
  if (compare_as_deque_iterator(walk, match, at)) return;
  const bool hides_change = hides_changed_type(walk, match, at[kOriginal]);
  const bool is_file_buffer = match.original().name.starts_with("basic_filebuf<");
  for (const Match::Member& member : match.members) {
    const std::string& name = member.fields[kOriginal]->name;
    const bool may_dangle = is_slot && may_be_left_over(match, member);
    const Walk::Within renamed(walk,
                               member.is_renamed || hides_change || may_dangle || is_file_buffer
                                   ? std::max(walk.standing(), Standing::kDoubtful)
                                   : walk.standing());
    std::optional<Walk::Within> field;
    if (!name.empty()) field.emplace(walk, PathPart{name});
    compare_embedded(walk, *member.match, member_at(member, at), !is_large(match));
  }
  for (const Match::Member& member : match.moved_members) {
    const Walk::Within guessed(walk, kMayHaveMoved);
    const Walk::Within field(walk, PathPart{member.fields[kOriginal]->name});
    compare_embedded(walk, *member.match, member_at(member, at), !is_large(match));
  }
  if (!match.same_bytes) walk.moved.compare_fields(match, at);
  if (!match.original().is_partial) return;
  if (match.same_bytes) return compare_padding(walk, match, at);
  walk.is_unsettled("the patch changes its type, of which not every member is known",
                    [] { return Both<std::string>(); });
}

void compare_elements(Walk& walk, const Match& element, Both<uint64_t> first, uint64_t count,
                      int64_t first_index) {
  const uint64_t bytes = count * element.size(kOriginal);
  const uint64_t most_bytes = element.is_plain ? kLargestPartBytes : kLargestLinkedBytes;
  if (count > 1 && bytes > most_bytes) {
    uint64_t each = std::max<uint64_t>(most_bytes / element.size(kOriginal), 1);
    while (each * kSlicesInARun < count) each *= kSlicesInARun;
    for (uint64_t i = 0; i < count; i += each) {
      walk.leads_to({.form = Form::kSlice,
                     .match = &element,
                     .at = element_at(element, first, i),
                     .count = std::min(each, count - i)},
                    Stage::kOwned, false, first_index + static_cast<int64_t>(i));
    }
    return;
  }
  if (!is_large(element)) {
    walk.reads(first, sizes_of(element, count));
    if (element.is_plain && element.same_bytes && are_plainly_equal(walk, first, bytes)) return;
  }
  for (uint64_t i = 0; i < count; ++i) {
    std::optional<Walk::Within> index;
    if (first_index != PartGraph::Route::kNoIndex)
      index.emplace(walk, PathPart{.index = first_index + static_cast<int64_t>(i)});
    compare_value(walk, element, element_at(element, first, i));
  }
}

void compare_pool(Walk& walk, const Match& match, Both<uint64_t> first) {
  const Match& value = *match.element;
  walk.reads(first, sizes_of(match));
  const Walk::Within inferred(walk, std::max(walk.standing(), Standing::kInferred));
  for (uint64_t i = 0; i < match.original().length(); ++i) {
    const Both<uint64_t> at = element_at(value, first, i);
    const auto slots = for_both([&](Side side) {
      return state_of_slot(walk.worlds[side], *match.types[side], first[side], at[side]);
    });
    std::optional<Walk::Within> index;
    if (match.original().length() > 1)
      index.emplace(walk, PathPart{.index = static_cast<int64_t>(i)});
    const auto texts = [&] {
      return for_both(
          [&](Side side) { return std::string(slots[side] == Slot::kFree ? "free" : "in use"); });
    };
    if (slots[kOriginal] == Slot::kOther || slots[kPatched] == Slot::kOther) {
      walk.is_unsettled("its pool holds objects of several classes", texts);
    } else if (slots[kOriginal] != slots[kPatched]) {
      walk.differs(at[kOriginal], texts);
    } else if (slots[kOriginal] == Slot::kValue) {
      compare_struct(walk, value, at, true);
    } else {
      const auto links = for_both([&](Side side) { return walk.worlds[side].read(at[side]); });
      compare_pointers(walk, nullptr, at[kOriginal], links);
    }
  }
}

void compare_array(Walk& walk, const Match& match, Both<uint64_t> at) {
  if (match.original().is_pool) return compare_pool(walk, match, at);
  compare_lost_elements(walk, match, at[kOriginal]);
  const Walk::Within array(walk, walk.standing());
  const Match& element = *match.element;
  if (match.new_indexes.empty()) {
    walk.note_length(match.original().length());
    walk.note_constant_rows(element, {match.original().length(), match.patched().length()},
                            [&](uint64_t row) { return element_at(element, at, row); });
    if (match.original().is_storage() && element.same_bytes)
      return compare_storage(walk, at, sizes_of(match));
    return compare_elements(walk, element, at,
                            std::min(match.original().length(), match.patched().length()), 0);
  }
  for (uint64_t i = 0; i < match.new_indexes.size(); ++i) {
    if (!match.new_indexes[i]) continue;
    const Walk::Within index(walk, PathPart{.index = static_cast<int64_t>(i)});
    compare_embedded(walk, element,
                     {element_at(element, at, i)[kOriginal],
                      element_at(element, at, *match.new_indexes[i])[kPatched]},
                     false);
  }
}

// Nothing says which member is in use. If the patch changes any, all must agree.
void compare_union(Walk& walk, const Match& match, Both<uint64_t> at) {
  if (differ_only_in_libcs_notes(walk, match, at)) return;
  const Type& type = match.original();
  const auto is_another_name = [&](const Field& member) {
    return member.type->kind == Kind::kFloat && member.type->size == type.size;
  };
  // As a vector's x and u are. Its bytes would read as the elements of an array.
  if (match.same_bytes && !type.fields.empty() &&
      std::ranges::all_of(type.fields, is_another_name) &&
      !match.is_new(type.fields.front(), kOriginal))
    return compare_struct(walk, match, at);
  if (match.same_bytes) return compare_storage(walk, at, sizes_of(match));
  const Walk::Within doubtful(walk, std::max(walk.standing(), Standing::kDoubtful));
  compare_struct(walk, match, at);
}

void compare_variant(Walk& walk, const Match& match, Both<uint64_t> at) {
  const auto held = for_both(
      [&](Side side) { return alternative_of(walk.worlds[side], *match.types[side], at[side]); });
  if (is_large(match)) walk.reads(at, sizes_of(match));
  for (const Match::Member& member : match.members) {
    if (member.fields == held) return compare_embedded(walk, *member.match, at, true);
  }
  if (held[kOriginal] == nullptr && held[kPatched] == nullptr) return;
  const auto texts = [&] {
    return for_both(
        [&](Side side) { return held[side] != nullptr ? "a " + held[side]->name : "nothing"; });
  };
  if (std::ranges::all_of(kSides, [&](Side side) {
        return held[side] != nullptr && match.is_new(*held[side], side);
      }))
    return walk.is_unsettled("the patch may have renamed that alternative", texts);
  walk.differs(at[kOriginal], texts);
}

void compare_functions(Walk& walk, Both<uint64_t> at) {
  const auto code = for_both([&](Side side) {
    const bool is_empty = walk.worlds[side].read(at[side] + kManagerOffset) == 0;
    return is_empty ? 0 : walk.worlds[side].read(at[side] + kInvokerOffset);
  });
  compare_pointers(walk, nullptr, at[kOriginal] + kInvokerOffset, code);
  if (code[kOriginal] == 0 ||
      !walk.builds.are_alike(code[kOriginal], code[kPatched], walk.worlds[kPatched]))
    return;
  const auto held = for_both([&](Side side) { return walk.worlds[side].callable_in(at[side]); });
  if (!held[kOriginal] || !held[kPatched]) {
    const Walk::Within doubtful(walk, std::max(walk.standing(), Standing::kDoubtful));
    return compare_storage(walk, at, {kCallableBytes, kCallableBytes});
  }
  const Match& callable = walk.builds.match(*held[kOriginal]->type, *held[kPatched]->type);
  const Both<uint64_t> places{held[kOriginal]->address, held[kPatched]->address};
  if (places == at) return compare_value(walk, callable, places);
  walk.leads_to({.form = Form::kValues, .match = &callable, .at = places}, Stage::kOwned, true);
}

void compare_fibres(Walk& walk, const Match& match, Both<uint64_t> at) {
  const uint64_t context = at[kOriginal];
  const auto stack = walk.worlds[kOriginal].read<stack_t>(context + offsetof(ucontext_t, uc_stack));
  walk.fibre_memory[context] = sizeof(ucontext_t);
  walk.fibre_memory[reinterpret_cast<uint64_t>(stack.ss_sp)] = stack.ss_size;
  const Walk::Within registers(walk, "a fibre's register may only have been left pointing there");
  compare_struct(walk, match, at);
}

}  // namespace

bool is_text(BytesView text) {
  return std::ranges::all_of(text, [](uint8_t c) { return c >= ' ' || c == '\n' || c == '\t'; });
}

void compare_value(Walk& walk, const Match& match, Both<uint64_t> at) {
  const Type& type = match.original();
  if (!match.is_compatible) {
    return walk.is_unsettled("the patch changes its type", [&] {
      return for_both([&](Side side) { return describe(*match.types[side]); });
    });
  }
  if (type.size == 0 || (match.is_plain && match.same_bytes && !is_large(match) &&
                         are_plainly_equal(walk, at, type.size)))
    return;
  if (type.is_number()) return compare_numbers(walk, match, at);
  if (type.is_pointer()) {
    const auto values = for_both([&](Side side) {
      if (match.types[side]->kind == Kind::kWeak)
        walk.graph.reads(owner_count_address(walk.worlds[side], at[side]), sizeof(uint32_t));
      return pointer_at(walk.worlds[side], *match.types[side], at[side]);
    });
    if (type.kind == Kind::kShared && match.patched().kind == Kind::kShared)
      compare_what_is_shared(walk, match, at);
    return compare_pointers(walk, &match, at[kOriginal], values);
  }
  switch (type.kind) {
    case Kind::kStruct:
      if (type.size == sizeof(ucontext_t) && type.name == "ucontext_t")
        return compare_fibres(walk, match, at);
      return compare_struct(walk, match, at);
    case Kind::kArray:
      return compare_array(walk, match, at);
    case Kind::kText:
      return is_large(match) ? compare_storage(walk, at, sizes_of(match))
                             : compare_text(walk, match, at);
    case Kind::kUnion:
      return compare_union(walk, match, at);
    case Kind::kVariant:
      return compare_variant(walk, match, at);
    case Kind::kFunction:
      return compare_functions(walk, at);
    case Kind::kOpaque:
      return compare_storage(walk, at, sizes_of(match));
    case Kind::kMemberPointer: {
      const Walk::Within offsets(walk, std::max(walk.standing(), Standing::kDoubtful));
      return compare_storage(walk, at, sizes_of(match));
    }
    default:
      return compare_container(walk, match, at);
  }
}

void compare_run(Walk& walk, const Part& part) {
  if (part.form == Form::kValues) walk.graph.claim(walk.id(), sizes_of(*part.match, part.count));
  const int64_t first_index = walk.graph.route(walk.id()).first_index;
  compare_elements(walk, *part.match, part.at, part.count,
                   part.count > 1 ? std::max<int64_t>(first_index, 0) : first_index);
}

// Once the build that keeps such a static has written it, nothing shows what the other has.
static void compare_folded_globals(Walk& walk, Side side) {
  for (const elf::Symbol* global : walk.builds.folded_globals(side)) {
    walk.graph.reads(global->address, global->size);
    if (has_first_value(walk.worlds[side], *global)) continue;
    const std::string name = walk.builds.program(side).path_of(*global);
    const Walk::Within within(walk, PathPart{name});
    walk.is_unsettled("the compiler drops a static that is never written, or never read", [&] {
      Both<std::string> texts{"optimised out", "optimised out"};
      texts[side] =
          walk.text_of(side, *walk.builds.types(side).global(*global)->type, global->address);
      return texts;
    });
  }
}

void compare_roots(Walk& walk) {
  for (const Side side : kSides) compare_folded_globals(walk, side);
  const auto unequal = walk.explains()
                           ? find_unequal_however_paired(
                                 walk.builds, {&walk.worlds[kOriginal], &walk.worlds[kPatched]})
                           : std::set<const elf::Symbol*>();
  for (const BuildPair::Global& global : walk.builds.globals()) {
    const elf::Symbol& symbol = *global.symbols[kOriginal];
    const bool is_typed = global.match->original().kind != Kind::kOpaque;
    // A server's sockets, pipes and signals are state, though the runtime keeps them.
    const bool is_servers = is_typed && walk.builds.program(kOriginal).threads() != nullptr &&
                            symbol.name.starts_with("_ZN7tickrec6ingame");
    if (is_tools_own(symbol) && !is_servers) continue;
    const bool is_guessed = global.is_renamed && !unequal.contains(&symbol);
    const Standing standing = global.is_const && !walk.is_strict ? Standing::kConstant
                              : is_guessed || !is_typed          ? Standing::kDoubtful
                                                                 : Standing::kDeclared;
    const std::string name = walk.builds.program(kOriginal).path_of(symbol);
    const Walk::Within within(walk, PathPart{name});
    const Walk::Within guessed(walk, is_guessed && global.is_namesake
                                         ? "its name does not show that it is the same variable"
                                         : nullptr);
    walk.leads_to({Form::kValues,
                   standing,
                   global.match,
                   {symbol.address, global.symbols[kPatched]->address}},
                  Stage::kOwned, true);
  }

  walk.graph.reads(ingame::kWorldAddress, offsetof(ingame::WorldHeader, free_lists));
  const auto headers = for_both([&](Side side) { return walk.worlds[side].header(); });
  compare_runtime_state(walk);
  const auto types = for_both([&](Side side) { return walk.worlds[side].root_type(); });
  const Both<uint64_t> roots{headers[kOriginal].root, headers[kPatched].root};
  const bool is_typed = types[kOriginal] != nullptr && types[kPatched] != nullptr &&
                        types[kOriginal]->kind != Kind::kOpaque;
  const Match* match = is_typed ? &walk.builds.match(*types[kOriginal], *types[kPatched]) : nullptr;
  const bool owns_its_memory = walk.builds.program(kOriginal).definition().owns_its_memory;
  const auto holds_it = [&](Side side) {
    return walk.worlds[side].has(roots[side], match->size(side));
  };
  const bool has_root = is_typed && roots[kOriginal] >= headers[kOriginal].heap_begin &&
                        holds_it(kOriginal) && holds_it(kPatched);
  walk.moved.compare_globals(has_root ? match : nullptr, roots);
  if (has_root) {
    walk.leads_to({.form = Form::kValues, .match = match, .at = roots}, Stage::kOwned, true);
    if (!owns_its_memory && match->is_compatible && match->original().kind == Kind::kStruct)
      walk.leads_to({.form = Form::kTarget, .match = match, .at = roots}, Stage::kOwned);
  }
  if (owns_its_memory) {
    const auto typed = for_both([&](Side side) {
      return is_typed ? std::min(match->size(side), headers[side].saved_bytes) : 0;
    });
    const auto sizes = for_both([&](Side side) { return headers[side].saved_bytes - typed[side]; });
    const Walk::Within saved(walk, PathPart{"(saved state)"});
    const auto texts = [&] {
      return for_both([&](Side side) { return fmt::format("{} bytes", sizes[side]); });
    };
    const bool are_apart = sizes[kOriginal] != sizes[kPatched];
    if (are_apart && !walk.builds.changes().empty()) {
      walk.is_unsettled("the patch changes types that it may hold", texts);
    } else if (are_apart && walk.builds.changes_save()) {
      walk.is_unsettled("the patch changes the code that saves it", texts);
    } else if (are_apart) {
      walk.differs(ingame::kWorldAddress, texts);
    }
    compare_storage(walk, for_both([&](Side side) { return roots[side] + typed[side]; }), sizes);
  } else if (!is_typed) {
    compare_pointers(walk, nullptr, ingame::kWorldAddress, roots);
  }
}

}  // namespace tickrec::types
