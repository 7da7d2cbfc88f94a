// Compares containers by their elements, whatever their capacity or the order of a hash table.
#include <algorithm>

#include "base/error.hpp"
#include "state/compare/walk.hpp"
#include "state/types/elements.hpp"
#include "state/types/fingerprint.hpp"

namespace tickrec::types {
namespace {

using Form = Part::Form;
using Stage = Walk::Stage;

std::optional<Elements> read_elements(Walk& walk, Side side, const Type& type, uint64_t address) {
  try {
    Elements elements = elements_of(walk.worlds[side], type, address);
    for (const auto& [first, size] : elements.directories) walk.graph.reads(first, size);
    if (type.has_nodes() && !type.has_slots()) {
      const uint64_t links = node_header_bytes(type);
      for (const uint64_t element : elements.scattered) walk.graph.reads(element - links, links);
    }
    return elements;
  } catch (const Error&) {
    return std::nullopt;
  }
}

class ContainerComparer {
 public:
  ContainerComparer(Walk& walk, const Match& match, Both<uint64_t> at, Both<Elements> elements)
      : walk_(walk),
        match_(match),
        at_(at),
        elements_(std::move(elements)),
        common_(std::min(elements_[kOriginal].count, elements_[kPatched].count)) {}

  void compare() {
    const Type& type = match_.original();
    if (type.kind == Kind::kString && match_.patched().kind == Kind::kString &&
        hold_reshaped_structs(walk_, {elements_[kOriginal].first, elements_[kPatched].first},
                              {elements_[kOriginal].count, elements_[kPatched].count}))
      return walk_.is_unsettled(kHoldsReshaped, [this] { return texts(); });
    if (elements_[kOriginal].count != elements_[kPatched].count) report();
    if (match_.ordering != nullptr) compare_ordering();
    if (common_ == 0) return;
    const bool owns_bytes =
        type.kind == Kind::kString || (type.kind == Kind::kVector && type.element->is_byte());
    if (owns_bytes && walk_.standing() == Standing::kConstant)
      walk_.constant_bytes.insert(addresses({0, 0}));
    if (walk_.explains()) note_equal_buffer();
    if (type.is_string() || type.kind == Kind::kBits) return compare_contents();
    if (type.kind == Kind::kOptional) return compare_value(walk_, *match_.element, at_);
    if (type.is_table() && !is_order_state()) return compare_by_key();
    const Walk::Within sequence(walk_,
                                type.is_table() && may_go_by_addresses_in_keys()
                                    ? "its keys hold pointers, whose addresses may set its order"
                                    : nullptr);
    walk_.note_length(elements_[kOriginal].count);
    walk_.note_constant_rows(*match_.element,
                             {elements_[kOriginal].count, elements_[kPatched].count},
                             [&](uint64_t row) { return addresses({row, row}); });
    if (is_view()) compare_pointers(walk_, &match_, at_[kOriginal], addresses({0, 0}), common_);
    compare_in_order();
  }

  void compare_lookalikes() {
    read_keys();
    Prints all = prints();
    const std::set<uint64_t> shared = shared_prints(all);
    for (const Side side : kSides) {
      for (uint64_t i = 0; i < elements_[side].count; ++i) {
        const auto known = shared.contains(all[side][i]) ? identity(side, i) : std::nullopt;
        if (known) all[side][i] = *known;
      }
    }
    if (is_ordered_by_address() && is_reordered(all)) walk_.note_reordered_table();
    if (have_keys_in_one_order()) return pair_by(all, {});
    // If their values do not pair the rest either, they differ however they are paired.
    const std::set<uint64_t> unknown = shared_prints(all);
    if (walk_.may_ignore_within()) return pair_by(all, unknown);  // A print has those fields too.
    for (const Side side : kSides) {
      for (uint64_t i = 0; i < elements_[side].count; ++i) {
        if (!unknown.contains(all[side][i])) continue;
        all[side][i] =
            fingerprint_of(walk_.worlds[side], *match_.element, side, elements_[side].address(i));
      }
    }
    pair_by(all, shared_prints(all));
  }

 private:
  // Where a span points is state too, as is the rest of what it points into.
  bool is_view() const {
    return std::ranges::all_of(kSides, [&](Side side) {
      return match_.types[side]->kind == Kind::kSpan &&
             walk_.worlds[side].has(elements_[side].first);
    });
  }

  void compare_ordering() {
    const Walk::Within within(walk_, PathPart{match_.original().ordering_state.name});
    const auto at =
        for_both([&](Side side) { return at_[side] + match_.types[side]->ordering_state.offset; });
    walk_.leads_to({.form = Form::kSlice, .match = match_.ordering, .at = at}, Stage::kOwned);
  }

  Both<std::string> texts() {
    return for_both([&](Side side) { return walk_.text_of(side, *match_.types[side], at_[side]); });
  }

  void report() {
    const bool may_count_enumerators =
        walk_.builds.may_be_indexed_by_renumbered_enum(elements_[kOriginal].count);
    walk_.differs(
        at_[kOriginal], [this] { return texts(); },
        may_count_enumerators ? Finding::Weight::kNumberDiffers : Finding::Weight::kDiffers);
  }

  Both<uint64_t> addresses(Both<uint64_t> indexes) const {
    return for_both([&](Side side) { return elements_[side].address(indexes[side]); });
  }

  void note_equal_buffer() {
    const Type& type = match_.original();
    const bool has_numbers = type.kind == Kind::kVector && match_.element->same_bytes &&
                             type.element->kind <= Kind::kFloat;
    if (type.kind != Kind::kString && !has_numbers) return;
    const Both<uint64_t> first = addresses({0, 0});
    const uint64_t size = common_ * elements_[kOriginal].stride;
    const auto is_outside = [&](Side side) { return first[side] - at_[side] >= match_.size(side); };
    const auto bytes = [&](Side side) { return walk_.worlds[side].bytes(first[side], size); };
    if (std::ranges::all_of(kSides, is_outside) && bytes(kOriginal) == bytes(kPatched))
      walk_.equal_buffers.push_back({first, size});
  }

  void compare_contents() {
    const bool is_of_bits = match_.original().kind == Kind::kBits;
    const uint64_t size = is_of_bits ? (common_ + 7) / 8 : common_;
    const Both<uint64_t> first{elements_[kOriginal].first, elements_[kPatched].first};
    walk_.reads(first, {size, size});
    const auto bytes =
        for_both([&](Side side) { return walk_.worlds[side].bytes(first[side], size); });
    const unsigned last_bits = is_of_bits && common_ % 8 != 0 ? (1U << common_ % 8) - 1 : 0xff;
    if (bytes[kOriginal].substr(0, size - 1) != bytes[kPatched].substr(0, size - 1) ||
        ((bytes[kOriginal].back() ^ bytes[kPatched].back()) & last_bits) != 0) {
      report();
    }
  }

  void add(Both<uint64_t> indexes, uint64_t count) {
    walk_.leads_to({.form = is_view() ? Form::kSlice : Form::kValues,
                    .match = match_.element,
                    .at = addresses(indexes),
                    .count = count},
                   Stage::kOwned, true, static_cast<int64_t>(indexes[kOriginal]));
  }

  void compare_in_order() {
    if (match_.element->original().is_byte() && match_.element->same_bytes &&
        elements_[kOriginal].scattered.empty() && elements_[kPatched].scattered.empty()) {
      return compare_storage(walk_, addresses({0, 0}), {common_, common_});
    }
    const auto is_adjacent = [&](uint64_t index) {
      return std::ranges::all_of(kSides, [&](Side side) {
        return elements_[side].address(index) ==
               elements_[side].address(index - 1) + match_.element->size(side);
      });
    };
    const bool is_one_run =
        elements_[kOriginal].scattered.empty() && elements_[kPatched].scattered.empty();
    for (uint64_t first = 0, end = is_one_run ? common_ : 1; first < common_; first = end++) {
      while (end < common_ && is_adjacent(end)) ++end;
      add({first, first}, end - first);
    }
  }

  const Match& key() const {
    const Match& element = *match_.element;
    const bool is_pair =
        &match_.original().key() != match_.original().element && !element.members.empty();
    return is_pair ? *element.members.front().match : element;
  }

  bool is_ordered_by_address() const {
    const std::string& ordering = match_.original().ordering;
    return key().original().is_pointer() &&
           (ordering == "less" || ordering == "greater" || ordering == "hash");
  }

  // Keys of one print are paired in their order, which only two trees have in common.
  uint64_t print(Side side, uint64_t index) const {
    const bool are_trees =
        match_.original().kind == Kind::kTree && match_.patched().kind == Kind::kTree;
    return (are_trees ? fingerprint_of : full_fingerprint_of)(walk_.worlds[side], key(), side,
                                                              elements_[side].address(index));
  }

  // What tells each key from the others, as far as anything does.
  using Prints = Both<std::vector<uint64_t>>;

  Prints prints() const {
    Prints all;
    for (const Side side : kSides) {
      for (uint64_t i = 0; i < elements_[side].count; ++i) all[side].push_back(print(side, i));
    }
    return all;
  }

  // Whether both have the same keys, in different orders.
  static bool is_reordered(Prints prints) {
    if (prints[kOriginal] == prints[kPatched]) return false;
    for (std::vector<uint64_t>& list : prints) std::ranges::sort(list);
    return prints[kOriginal] == prints[kPatched];
  }

  // The prints that several keys of one table have, though they lead to different values.
  std::set<uint64_t> shared_prints(const Prints& prints) const {
    std::set<uint64_t> shared;
    for (const Side side : kSides) {
      std::map<uint64_t, uint64_t> targets;
      for (uint64_t i = 0; i < elements_[side].count; ++i) {
        if (targets.try_emplace(prints[side][i], target(side, i)).first->second != target(side, i))
          shared.insert(prints[side][i]);
      }
    }
    return shared;
  }

  bool has_pointers_to_others() const {
    const Type& type = key().original();
    return type.is_pointer() && type.kind != Kind::kOwner && type.element != nullptr &&
           !type.element->is_character;
  }

  uint64_t target(Side side, uint64_t index) const {
    return pointer_at(walk_.worlds[side], *key().types[side], elements_[side].address(index));
  }

  // Where the patch has what this key points to, if that is a constant or another route has paired
  // it.
  std::optional<uint64_t> identity(Side side, uint64_t index) const {
    const uint64_t address = target(side, index);
    if (walk_.builds.program(side).holds(address))
      return side == kOriginal ? walk_.builds.translate(address) : address;
    std::optional<uint64_t> found;
    walk_.graph.for_each_claim(side, address, 1, [&](PartGraph::Id id) {
      const Part& part = walk_.graph.part(id);
      if (part.form != Form::kValues || part.match->is_of_bytes() ||
          part.standing == Standing::kDoubtful)
        return;
      const uint64_t offset = address - part.at[side], size = part.match->size(side);
      if (side == kPatched) {
        found = address;
      } else if (const auto place = part.match->place_of(offset % size, key().original().element)) {
        found =
            part.at[kPatched] + offset / size * part.match->size(kPatched) + place->patched_offset;
      }
    });
    return found;
  }

  // Keys that the game's comparator takes for equal stay in the order in which they came.
  bool is_order_state() const {
    return match_.original().has_equal_keys && match_.original().own_ordering != 0 &&
           match_.original().kind == Kind::kTree && !is_ordered_by_address() &&
           match_.original().ordering != "owner_less";
  }

  // As a struct's defaulted comparison does. That matters only if another order may be all that
  // differs.
  bool may_go_by_addresses_in_keys() const {
    const std::string& ordering = match_.original().ordering;
    const auto is_pointer = [](const Field& field) { return field.type->is_pointer(); };
    if ((ordering != "less" && ordering != "greater") || common_ <= 1 ||
        std::ranges::none_of(key().original().fields, is_pointer) || have_keys_in_one_order())
      return false;
    const Prints plain = for_both([&](Side side) { return plain_prints(side); });
    if (plain[kOriginal] == plain[kPatched]) return !have_alike_pointers();
    return walk_.may_ignore_within() || is_reordered(plain);
  }

  // In each pair of keys.
  bool have_alike_pointers() const {
    for (const Match::Member& member : key().members) {
      for (uint64_t i = 0;
           member.match->is_compatible && member.match->original().is_pointer() && i < common_;
           ++i) {
        const auto pointers = for_both([&](Side side) {
          const Field& field = *member.fields[side];
          return pointer_at(walk_.worlds[side], *field.type,
                            elements_[side].address(i) + field.offset);
        });
        if (!walk_.builds.are_alike(pointers[kOriginal], pointers[kPatched],
                                    walk_.worlds[kPatched]))
          return false;
      }
    }
    return true;
  }

  // Of each element without its key's pointers.
  std::vector<uint64_t> plain_prints(Side side) const {
    const bool is_map = &key() != match_.element;
    std::vector<uint64_t> prints;
    for (uint64_t i = 0; i < elements_[side].count; ++i) {
      uint64_t print = 0;
      const auto add = [&](const Match::Member& member) {
        const uint64_t at = elements_[side].address(i) + member.fields[side]->offset;
        if (!member.match->original().is_pointer())
          print = mix(print, fingerprint_of(walk_.worlds[side], *member.match, side, at));
      };
      std::ranges::for_each(key().members, add);
      if (is_map && match_.element->members.size() > 1) add(match_.element->members.back());
      prints.push_back(print);
    }
    return prints;
  }

  bool have_keys_in_one_order() const {
    const Match& match = key();
    if (!match.same_bytes || elements_[kOriginal].count != elements_[kPatched].count) return false;
    for (uint64_t i = 0; i < common_; ++i) {
      const Both<uint64_t> at = addresses({i, i});
      if (walk_.worlds[kOriginal].bytes(at[kOriginal], match.size(kOriginal)) !=
          walk_.worlds[kPatched].bytes(at[kPatched], match.size(kPatched)))
        return false;
    }
    return true;
  }

  void read_keys() {
    for (const Side side : kSides) {
      for (const uint64_t element : elements_[side].scattered)
        walk_.graph.reads(element, key().size(side));
    }
  }

  void compare_by_key() {
    read_keys();
    const bool are_in_one_order = have_keys_in_one_order();
    // Equal addresses may have gone to other objects. That shows as a difference, and then here.
    if (are_in_one_order && !(walk_.explains() && key().original().is_pointer()))
      return compare_in_order();
    const Prints all = prints();
    // Later, when other routes have shown which of them is which.
    if (has_pointers_to_others() && !shared_prints(all).empty())
      return walk_.leads_to({.form = Form::kLookalikes, .match = &match_, .at = at_},
                            Stage::kWithinBlock, true);
    if (is_ordered_by_address() && is_reordered(all)) walk_.note_reordered_table();
    are_in_one_order ? compare_in_order() : pair_by(all, prints_of_several_keys(all));
  }

  // In a hash table, whose order does not pair them either.
  std::set<uint64_t> prints_of_several_keys(const Prints& all) const {
    const Type& type = match_.original();
    const bool repeats_keys = type.name.find("multi") < type.name.find('<');
    std::set<uint64_t> seen, shared;
    if (type.kind == Kind::kTree || repeats_keys) return shared;
    for (const uint64_t print : all[kOriginal]) {
      if (!seen.insert(print).second) shared.insert(print);
    }
    return shared;
  }

  // Elements whose keys have no equal in the other table are paired as they come, and so differ.
  void pair_by(const Prints& prints, const std::set<uint64_t>& guessed) {
    std::multimap<uint64_t, uint64_t> unpaired;
    for (uint64_t i = 0; i < elements_[kPatched].count; ++i)
      unpaired.emplace(prints[kPatched][i], i);
    std::vector<uint64_t> left_over;
    for (uint64_t i = 0; i < elements_[kOriginal].count; ++i) {
      const uint64_t wanted = prints[kOriginal][i];
      const auto other = unpaired.lower_bound(wanted);
      if (other == unpaired.end() || other->first != wanted) {
        left_over.push_back(i);
        continue;
      }
      const Walk::Within guess(walk_, guessed.contains(wanted)
                                          ? "nothing shows which of that table's keys is which"
                                          : nullptr);
      add({i, other->second}, 1);
      unpaired.erase(other);
    }
    for (size_t i = 0; i < left_over.size() && !unpaired.empty(); ++i)
      add({left_over[i], unpaired.extract(unpaired.begin()).mapped()}, 1);
  }

  Walk& walk_;
  const Match& match_;
  const Both<uint64_t> at_;
  const Both<Elements> elements_;
  const uint64_t common_;
};

}  // namespace

void compare_lookalikes(Walk& walk, const Part& part) {
  auto elements = for_both([&](Side side) {
    return read_elements(walk, side, *part.match->types[side], part.at[side]);
  });
  if (!elements[kOriginal] || !elements[kPatched]) return;  // Its holder tells of that.
  ContainerComparer(walk, *part.match, part.at,
                    {std::move(*elements[kOriginal]), std::move(*elements[kPatched])})
      .compare_lookalikes();
}

void compare_container(Walk& walk, const Match& match, Both<uint64_t> at) {
  const Both<uint64_t> sizes{match.size(kOriginal), match.size(kPatched)};
  if (match.original().kind == Kind::kOptional) walk.reads(at, sizes);
  if (match.original().kind == Kind::kSpan && walk.is_ignored()) return;  // It holds nothing.
  auto elements =
      for_both([&](Side side) { return read_elements(walk, side, *match.types[side], at[side]); });
  if (elements[kOriginal] && elements[kPatched]) {
    return ContainerComparer(walk, match, at,
                             {std::move(*elements[kOriginal]), std::move(*elements[kPatched])})
        .compare();
  }
  // It may never have been constructed, or have been destroyed.
  const Walk::Within doubtful(walk, std::max(walk.standing(), Standing::kDoubtful));
  compare_storage(walk, at, sizes);
}

}  // namespace tickrec::types
