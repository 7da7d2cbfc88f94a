// Compares memory of no known type by its shape: words that could be addresses by what they lead
// to, and all else as it is.
#include <algorithm>
#include <bit>
#include <cmath>

#include "state/compare/walk.hpp"
#include "state/types/address_search.hpp"

namespace tickrec::types {
namespace {

using Form = Part::Form;

constexpr uint64_t kAddressMask = (uint64_t{1} << 8 * kAddressBytes) - 1;
constexpr uint64_t kLargestLowTag = 7;
constexpr uint64_t kLargestPartBytes = ingame::kPageBytes;
constexpr uint64_t kPiecesInARun = 16;
constexpr const char* kInChangedFrame =
    "it is in the frame of a coroutine whose code the patch changes";

bool is_address(const TypedWorld& world, uint64_t word) {
  return (word >= ingame::kGlobalsAddress && world.has(word)) || world.program().holds(word);
}

// What is left of a pointer, once something shorter has been written over it.
bool is_top_of_address(uint64_t word) {
  return (word & kAddressMask) >> 33 == ingame::kWorldAddress >> 33;
}

// Whether each half is zero or a float of an everyday size, or the whole is such a double. What a
// stack leaves in padding is mostly addresses and counts, which are not.
bool is_quantity(uint64_t word) {
  const auto is_everyday = [](double number) {
    return number == 0 || (std::abs(number) > 1e-12 && std::abs(number) < 1e12);
  };
  const auto halves = std::bit_cast<std::array<float, 2>>(word);
  return is_everyday(std::bit_cast<double>(word)) || std::ranges::all_of(halves, is_everyday);
}

// Whether this word of the original's is the first of a std::filebuf. What that has yet to write is
// no more state than its file is, but nothing parts it from what it has read.
bool starts_file_buffer(const Walk& walk, uint64_t word) {
  const Program& program = walk.worlds[kOriginal].program();
  const elf::Symbol* vtable = program.holds(word) ? program.file().symbol_at(word) : nullptr;
  return vtable != nullptr && vtable->name.starts_with("_ZTVSt13basic_filebuf");
}

// Whether this word of the original's is one of the two that start a coroutine's frame, which the
// patch may lay out in another way.
bool starts_changed_frame(Walk& walk, uint64_t word) {
  const Program& program = walk.worlds[kOriginal].program();
  const elf::Symbol* code = program.holds(word) ? program.file().symbol_at(word) : nullptr;
  return code != nullptr && code->address == word && walk.builds.changes_coroutine(*code);
}

// Whether the original's byte is one of the unwinder's notes, in the header of a thrown object, on
// the code that has caught it. Each throw writes them anew. The offsets are libstdc++'s.
bool is_unwinders_note(TypedWorld& world, uint64_t address) {
  constexpr uint64_t kGnuCxx = 0x474e5543432b2b00;
  constexpr uint64_t kHandler = 60, kAdjustedPointer = 88, kClass = 96, kPrivate = 112, kEnd = 128;
  const std::optional<Block> block = world.blocks().target_of(address);
  if (!block || block->size < kEnd || (world.read(block->payload + kClass) | 1) != (kGnuCxx | 1))
    return false;
  const uint64_t offset = address - block->payload;
  return (offset >= kHandler && offset < kAdjustedPointer) || (offset >= kPrivate && offset < kEnd);
}

class ByteComparer {
 public:
  ByteComparer(Walk& walk, const Part& part) : walk_(walk), part_(part) {}

  void compare() {
    const uint64_t size = part_.count;
    walk_.reads(part_.at, {size, size});
    if (are_plainly_equal(walk_, part_.at, size)) return;
    const bool has_words = part_.at[kOriginal] % 8 == part_.at[kPatched] % 8;
    std::optional<Walk::Within> doubtful;
    if (is_rest_of_changed_frame()) doubtful.emplace(walk_, kInChangedFrame);
    for (uint64_t offset = 0; offset < size;) {
      const uint64_t length = std::min(8 - (part_.at[kOriginal] + offset) % 8, size - offset);
      const auto words = for_both([&](Side side) {
        uint64_t word = 0;
        walk_.worlds[side]
            .bytes(part_.at[side] + offset, length)
            .copy(reinterpret_cast<char*>(&word), length);
        return word;
      });
      if (!doubtful && starts_changed_frame(walk_, words[kOriginal]))
        doubtful.emplace(walk_, kInChangedFrame);
      if (!doubtful && starts_file_buffer(walk_, words[kOriginal]))
        doubtful.emplace(walk_, std::max(walk_.standing(), Standing::kDoubtful));
      if (words[kOriginal] != words[kPatched] || is_top_of_address(words[kOriginal]))
        compare_word(offset, words, has_words && length == 8);
      offset += length;
    }
  }

 private:
  // A finished coroutine has only its second function.
  bool is_rest_of_changed_frame() const {
    TypedWorld& world = walk_.worlds[kOriginal];
    const std::optional<Block> block = world.blocks().target_of(part_.at[kOriginal]);
    return block && block->size >= 2 * sizeof(uint64_t) &&
           starts_changed_frame(walk_, world.read(block->payload + sizeof(uint64_t)));
  }

  // Whether a typed value, which is compared for itself, lies here in a pool.
  bool is_typed(uint64_t address) const {
    bool found = false;
    walk_.graph.for_each_claim(kOriginal, address, 1, [&](PartGraph::Id id) {
      const Part& values = walk_.graph.part(id);
      if (values.form != Form::kValues || is_holder(id)) return;
      // Such an array starts in what would be its struct's padding.
      const Field* open_end = values.count == 1 ? open_end_of(values.match->original()) : nullptr;
      if (open_end != nullptr && address - values.at[kOriginal] >= open_end->offset) return;
      found = found || !may_hold_storage(values, address);
    });
    return found;
  }

  // Whether `values` leave that byte to be compared as storage. Those that have all of this storage
  // in them do not lie in it, though another route has led here.
  bool may_hold_storage(const Part& values, uint64_t address) const {
    const Match& match = *values.match;
    const Part& storage = walk_.graph.part(whole());
    const uint64_t size = values.count * match.size(kOriginal);
    const uint64_t start = storage.at[kOriginal] - values.at[kOriginal];
    // A block that a pointer has led to is no member of theirs, even if they fill it.
    const bool is_block = walk_.graph.part(walk_.graph.route(whole()).from).form == Form::kTarget;
    const bool has_all = !is_block && start < size && storage.count <= size - start;
    if (!match.same_bytes && !has_all) return false;
    const auto place = match.place_of((address - values.at[kOriginal]) % match.size(kOriginal));
    if (place && place->match->original().is_storage()) return true;
    return has_all && size > storage.count &&
           (!place || place->match->original().kind == Kind::kVariant);
  }

  // The storage of which this part may be a piece.
  PartGraph::Id whole() const {
    PartGraph::Id id = walk_.id();
    while (walk_.graph.part(walk_.graph.route(id).from).form == Form::kBytes)
      id = walk_.graph.route(id).from;
    return id;
  }

  bool is_holder(PartGraph::Id values) const {
    for (PartGraph::Id id = walk_.graph.route(walk_.id()).from; id != PartGraph::kNone;
         id = walk_.graph.route(id).from) {
      if (id == values) return true;
      if (walk_.graph.part(id).form == Form::kValues || walk_.graph.part(id).form == Form::kTarget)
        return false;
    }
    return false;
  }

  // Whether any typed value lies here or in the pages around.
  bool is_pool() const {
    const Part& storage = walk_.graph.part(whole());
    bool found = false;
    walk_.graph.for_each_claim(
        kOriginal, storage.at[kOriginal], storage.count, [&](PartGraph::Id id) {
          const Part& values = walk_.graph.part(id);
          found = found ||
                  (values.form == Form::kValues && values.at[kOriginal] >= storage.at[kOriginal] &&
                   !is_holder(id) && !values.match->original().is_storage() &&
                   values.count * values.match->size(kOriginal) <= storage.count);
        });
    return found;
  }

  // If both worlds have a pointer over the byte at `offset`, other than its own whole word. A
  // pool of 12-byte slots has such links. Returns the offset of its end.
  std::optional<uint64_t> compare_pointer_over(uint64_t offset, bool is_whole) {
    for (uint64_t back = 0; back < kAddressBytes; ++back) {
      const auto at = for_both([&](Side side) { return part_.at[side] + offset - back; });
      if (!walk_.worlds[kOriginal].has(at[kOriginal], 8) ||
          !walk_.worlds[kPatched].has(at[kPatched], 8) || (is_whole && at[kOriginal] % 8 == 0))
        continue;
      const auto words = for_both([&](Side side) { return walk_.worlds[side].read(at[side]); });
      const Walk::Within pointer(walk_, std::max(walk_.standing(), Standing::kDoubtful));
      if (!is_address(walk_.worlds[kOriginal], words[kOriginal]) ||
          !is_address(walk_.worlds[kPatched], words[kPatched]))
        continue;
      walk_.reads(at, {8, 8});
      compare_pointers(walk_, nullptr, at[kOriginal], words);
      return offset - back + 8;
    }
    return std::nullopt;
  }

  void compare_word(uint64_t offset, Both<uint64_t> words, bool is_whole) {
    const uint64_t address = part_.at[kOriginal] + offset;
    const uint64_t first_byte = words[kOriginal] == words[kPatched]
                                    ? 0
                                    : std::countr_zero(words[kOriginal] ^ words[kPatched]) / 8;
    if (is_typed(address + first_byte)) return;
    if (words[kOriginal] != words[kPatched] &&
        is_unwinders_note(walk_.worlds[kOriginal], address + first_byte))
      return;
    const int64_t first_index = std::max<int64_t>(walk_.graph.route(walk_.id()).first_index, 0);
    {
      const Walk::Within word(walk_, PathPart{.index = first_index + static_cast<int64_t>(offset)});
      if (is_whole && compare_as_addresses(walk_, address, words)) return;
    }
    if (words[kOriginal] == words[kPatched]) return;
    if (const std::optional<uint64_t> end = compare_pointer_over(offset + first_byte, is_whole)) {
      if (*end - offset >= 8) return;
      const uint64_t rest = ~uint64_t{0} << 8 * (*end - offset);
      return compare_word(offset, {words[kOriginal] & rest, words[kPatched] & rest}, false);
    }

    const Walk::Within byte(
        walk_, PathPart{.index = first_index + static_cast<int64_t>(offset + first_byte)});
    const auto texts = [&] {
      return for_both([&](Side side) {
        const bool is_pointer = is_whole && is_address(walk_.worlds[side], words[side]);
        return is_pointer ? walk_.text_of_word(side, words[side])
                          : fmt::to_string(words[side] >> 8 * first_byte & 0xff);
      });
    };
    const bool has_remains = first_byte >= 4 && (is_top_of_address(words[kOriginal]) ||
                                                 is_top_of_address(words[kPatched]));
    if (has_remains ||
        (is_whole && is_top_of_address(words[kOriginal]) != is_top_of_address(words[kPatched]) &&
         words[kOriginal] != 0 && words[kPatched] != 0)) {
      walk_.is_unsettled("it has no known type, and may be what is left of a pointer", texts);
    } else if (may_hold_changed_type()) {
      walk_.is_unsettled("it has no known type, and the patch changes types that it may hold",
                         texts);
    } else if (walk_.builds.changes_save()) {
      walk_.is_unsettled("it has no known type, and the patch changes the code that saves it",
                         texts);
    } else if (lacks_debug_information()) {
      walk_.is_unsettled("a build has no debug information, which tells what types a patch changes",
                         texts);
    } else if (is_pool()) {
      walk_.is_unsettled("it is in a pool, but in no object that a pointer leads to", texts);
    } else {
      const bool is_settled =
          walk_.standing() == Standing::kForeign && std::ranges::all_of(words, is_quantity);
      const Walk::Within quantity(walk_, is_settled ? Standing::kDeclared : walk_.standing());
      walk_.differs(address + first_byte, texts, Finding::Weight::kNumberDiffers);
    }
  }

  bool may_hold_changed_type() const {
    if (walk_.builds.changes().empty()) return false;
    const Part& holder = walk_.graph.part(walk_.graph.route(walk_.id()).from);
    if (holder.form == Form::kBytes) return true;
    // The rest of a block may be the end of a struct that starts with what a pointer declares.
    const std::optional<Block> block =
        holder.form == Form::kTarget ? walk_.worlds[kOriginal].blocks().at(holder.at[kOriginal])
                                     : std::nullopt;
    return std::ranges::any_of(walk_.builds.changes(), [&](const BuildPair::Change& change) {
      const uint64_t size = change.match->size(kOriginal);
      return size <= part_.count || (block && block->is_for(size));
    });
  }

  bool lacks_debug_information() const {
    return !walk_.is_strict && std::ranges::any_of(kSides, [this](Side side) {
      return !walk_.builds.types(side).has_debug_information();
    });
  }

  Walk& walk_;
  const Part& part_;
};

}  // namespace

bool are_plainly_equal(const Walk& walk, Both<uint64_t> at, uint64_t size) {
  const BytesView bytes = walk.worlds[kOriginal].bytes(at[kOriginal], size);
  if (bytes != walk.worlds[kPatched].bytes(at[kPatched], size)) return false;
  bool has_address = false;
  for_each_possible_address(bytes, [&](size_t offset) {
    has_address = has_address || (at[kOriginal] + offset) % 8 == 0;
  });
  return !has_address;
}

bool compare_as_addresses(Walk& walk, uint64_t address, Both<uint64_t> words) {
  if (words[kOriginal] >> 8 * kAddressBytes != words[kPatched] >> 8 * kAddressBytes) return false;
  const Both<uint64_t> values{words[kOriginal] & kAddressMask, words[kPatched] & kAddressMask};
  if (!is_address(walk.worlds[kOriginal], values[kOriginal]) ||
      !is_address(walk.worlds[kPatched], values[kPatched]))
    return false;
  const bool are_equal = values[kOriginal] == values[kPatched];

  if (values[kOriginal] < ingame::kGlobalsAddress) {
    // A number that only looks like an address is hardly that of a symbol's very start.
    const uint64_t tag = values[kOriginal] & kLargestLowTag;
    const elf::Symbol* symbol = walk.builds.program(kOriginal).file().symbol_at(values[kOriginal]);
    const bool is_symbol = symbol != nullptr && symbol->address == values[kOriginal];
    if ((are_equal && !is_symbol) ||
        walk.builds.are_alike(values[kOriginal], values[kPatched], walk.worlds[kPatched]) ||
        walk.builds.are_alike(values[kOriginal] - tag, values[kPatched] - tag,
                              walk.worlds[kPatched])) {
      return true;
    }
    if (!is_symbol && walk.standing() == Standing::kInferred) return false;
    const bool is_within_code =
        !is_symbol && symbol != nullptr && symbol->kind == elf::Symbol::Kind::kFunction;
    const Walk::Within leftover(walk,
                                is_within_code ? "it may be what is left of an address" : nullptr);
    compare_pointers(walk, nullptr, address, values);
    return true;
  }
  // Only a pointer to the start of a block is beyond chance, and beyond a leftover.
  const bool is_to_block = walk.worlds[kOriginal].blocks().at(values[kOriginal]) &&
                           walk.worlds[kPatched].blocks().at(values[kPatched]);
  if (!is_to_block && are_equal && values != words) return true;
  const Walk::Within pointer(walk, is_to_block || !are_equal
                                       ? walk.standing()
                                       : std::max(walk.standing(), Standing::kDoubtful));
  compare_pointers(walk, nullptr, address, values);
  return true;
}

void compare_storage(Walk& walk, Both<uint64_t> at, Both<uint64_t> sizes) {
  const uint64_t common = std::min(sizes[kOriginal], sizes[kPatched]);
  const bool is_block = walk.graph.part(walk.id()).form == Form::kTarget;
  for (const Side side : kSides) {
    if (sizes[side] == common) continue;
    walk.graph.reads(at[side] + common, sizes[side] - common);
    // An array's new elements are no state that both have.
    if (is_block && !is_zeroes(walk.worlds[side].bytes(at[side] + common, sizes[side] - common))) {
      walk.is_unsettled("it has no known type, and another size", [&] {
        return for_both([&](Side each) { return fmt::format("{} bytes", sizes[each]); });
      });
    }
  }
  if (common == 0) return;
  if (common <= kLargestPartBytes / kPiecesInARun && !is_block) {
    walk.reads(at, {common, common});
    if (are_plainly_equal(walk, at, common)) return;
  }
  walk.leads_to({.form = Form::kBytes, .at = at, .count = common}, Walk::Stage::kBytes, !is_block);
}

void compare_bytes(Walk& walk, const Part& part) {
  const PartGraph::Route& route = walk.graph.route(walk.id());
  if (walk.graph.part(route.from).form != Form::kBytes)
    walk.graph.claim(walk.id(), {part.count, part.count});
  if (part.count <= kLargestPartBytes) return ByteComparer(walk, part).compare();
  uint64_t each = kLargestPartBytes;
  while (each * kPiecesInARun < part.count) each *= kPiecesInARun;
  for (uint64_t offset = 0; offset < part.count; offset += each) {
    walk.leads_to({.form = Form::kBytes,
                   .at = {part.at[kOriginal] + offset, part.at[kPatched] + offset},
                   .count = std::min(each, part.count - offset)},
                  Walk::Stage::kBytes, false,
                  std::max<int64_t>(route.first_index, 0) + static_cast<int64_t>(offset));
  }
}

}  // namespace tickrec::types
