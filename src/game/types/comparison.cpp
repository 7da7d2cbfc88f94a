#include "game/types/comparison.hpp"

#include <fmt/ranges.h>

#include "base/error.hpp"
#include "base/text.hpp"
#include "game/types/global_kinds.hpp"
#include "game/types/value_comparer.hpp"

namespace tickrec::types {
namespace {

using ingame::kPageBytes;
using ingame::kWorldAddress;

Changes in_order_and_apart(Changes changes) {
  std::ranges::stable_sort(changes, {}, &Change::begin);
  Changes merged;
  for (const Change& change : changes) {
    if (merged.empty() || merged.back().end < change.begin) merged.push_back(change);
    merged.back().end = std::max(merged.back().end, change.end);
  }
  return merged;
}

std::string text_of_word(const WorldView& world, BytesView bytes) {
  uint64_t word = 0;
  bytes.copy(reinterpret_cast<char*>(&word), sizeof word);
  const elf::Symbol* symbol = world.program().file().symbol_at(word);
  if (symbol != nullptr) return "&" + printable(display_name(*symbol));
  return word >> 32 == 0 ? fmt::to_string(word) : fmt::format("{:#x}", word);
}

// Compares memory word by word, and lists what differs once for each name.
class WordComparer {
 public:
  // `is_wanted` is asked about each differing byte, by its address in each world.
  using Filter = bool (*)(ComparedWorlds&, uint64_t original, uint64_t patched);

  WordComparer(ComparedWorlds& worlds, Filter is_wanted, std::vector<Difference>& found)
      : worlds_(worlds), is_wanted_(is_wanted), found_(found) {}

  void compare_changed(uint64_t original, uint64_t patched, uint64_t size) {
    const auto compare_part = [&](uint64_t offset, uint64_t length) {
      compare(original + offset, patched + offset, length);
    };
    worlds_.for_each_changed(original, size, compare_part);
    if (patched != original) worlds_.for_each_changed(patched, size, compare_part);
  }

 private:
  void compare(uint64_t original, uint64_t patched, uint64_t size) {
    const BytesView first = worlds_.original.bytes(original, size);
    const BytesView second = worlds_.patched.bytes(patched, size);
    for (uint64_t offset = 0; offset < size && found_.size() < Differences::kMostListed;) {
      const bool is_equal_page = offset % kPageBytes == 0 && first.substr(offset, kPageBytes) ==
                                                                 second.substr(offset, kPageBytes);
      if (is_equal_page) {
        offset += kPageBytes;
        continue;
      }
      const BytesView one = first.substr(offset, 8);
      const BytesView other = second.substr(offset, 8);
      if (one != other) compare_word(original + offset, patched + offset, one, other);
      offset += 8;
    }
  }

  void compare_word(uint64_t original, uint64_t patched, BytesView first, BytesView second) {
    if (first.size() == 8 &&
        worlds_.relocation.are_alike(worlds_.original.read(original), worlds_.patched.read(patched),
                                     worlds_.patched)) {
      return;
    }
    for (size_t i = 0; i < first.size(); ++i) {
      if (first[i] == second[i] || !is_wanted_(worlds_, original + i, patched + i)) continue;
      const std::string path = printable(worlds_.original_places().locate(original + i).name);
      if (std::ranges::find(found_, path, &Difference::path) == found_.end()) {
        found_.push_back(
            {path, text_of_word(worlds_.original, first), text_of_word(worlds_.patched, second)});
      }
      return;
    }
  }

  ComparedWorlds& worlds_;
  Filter is_wanted_;
  std::vector<Difference>& found_;
};

// A described pointer to undescribed memory has no value but its address, so it counts too.
bool is_undescribed(const WorldView& world, const Locator& places, uint64_t address) {
  const Type* type = places.type_at(address);
  if (type == nullptr || type->kind != TICKREC_TYPE_POINTER) return type == nullptr;
  const uint64_t target = world.read(address / 8 * 8);
  return target >= world.header().heap_begin && !places.path_of_target(target, type->element);
}

bool is_undescribed_in_both(ComparedWorlds& worlds, uint64_t original, uint64_t patched) {
  return is_undescribed(worlds.original, worlds.original_places(), original) &&
         is_undescribed(worlds.patched, worlds.patched_places(), patched);
}

bool points_into_heap(const WorldView& world, uint64_t address) {
  const uint64_t target = world.read(address / 8 * 8);
  return target >= world.header().heap_begin && target <= world.header().heap_end;
}

bool is_no_heap_pointer(ComparedWorlds& worlds, uint64_t original, uint64_t patched) {
  return !points_into_heap(worlds.original, original) || !points_into_heap(worlds.patched, patched);
}

void add_one_sided_fields(const Match& match, const Type& type, const Type& other,
                          std::string_view side, std::vector<std::string>& phrases) {
  for (const Field& field : type.fields) {
    if (other.field(field.name) != nullptr) continue;
    phrases.push_back(fmt::format("{} (only in the {})", field_path(match.path, field.name), side));
  }
}

}  // namespace

Changes whole_pages(std::span<const uint32_t> pages) {
  Changes changes;
  for (const uint64_t page : pages) changes.push_back({page * kPageBytes, (page + 1) * kPageBytes});
  return changes;
}

class Comparison::State {
 public:
  State(const WorldView& original, const WorldView& patched)
      : original_(original),
        patched_(patched),
        pairing_(original.program(), patched.program()),
        relocation_(original.program(), patched.program()),
        is_reshaped_(!std::ranges::all_of(pairing_.matches(), &Match::same_bytes)) {
    for (const elf::Symbol& global : globals_of(original.program())) {
      const elf::Symbol* other = relocation_.counterpart(global);
      if (other != nullptr && other->size == global.size && other->address >= kWorldAddress) {
        common_globals_.emplace_back(&global, other);
      }
    }
  }

  // Equal bytes among the globals need not be equal globals.
  Differences compare_copies(Changes changes) {
    changes.push_back({0, original_.header().heap_begin - kWorldAddress});
    has_compared_ = true;
    return compare(std::move(changes), true);
  }

  Differences compare(std::optional<Changes> changes, bool are_copies = false) {
    if (!std::exchange(has_compared_, true)) changes.reset();
    if (changes) changes = in_order_and_apart(std::move(*changes));
    ComparedWorlds worlds(original_, patched_, relocation_, std::move(changes));
    worlds.are_copies = are_copies;
    heaps_are_apart_ =
        is_reshaped_ || original_.header().heap_begin != patched_.header().heap_begin;
    Differences found{.heaps_are_apart = heaps_are_apart_};
    compare_values(worlds, pairing_, equal_tables_, found);
    if (!undescribed_has_differed_) compare_undescribed(worlds, found.undescribed);
    undescribed_has_differed_ = undescribed_has_differed_ || !found.undescribed.empty();
    found.are_alike = found.values.empty() && !undescribed_has_differed_ && !heaps_are_apart_;
    return found;
  }

  std::vector<std::string> not_compared() const {
    std::vector<std::string> phrases;
    for (const Match& match : pairing_.matches()) {
      const std::string path = match.path.empty() ? "the whole world" : match.path;
      if (!match.is_compatible) {
        phrases.push_back(fmt::format("{} (changed from {} to {})", path, describe(*match.original),
                                      describe(*match.patched)));
        continue;
      }
      if (match.original->kind == TICKREC_TYPE_OPAQUE) {
        phrases.push_back(path + " (not described, so compared only as bytes)");
      }
      if (match.original->kind == TICKREC_TYPE_ARRAY &&
          match.original->size / match.element->original->size !=
              match.patched->size / match.element->patched->size) {
        phrases.push_back(path + " (beyond the length that both builds have)");
      }
      add_one_sided_fields(match, *match.original, *match.patched, "original", phrases);
      add_one_sided_fields(match, *match.patched, *match.original, "patch", phrases);
    }
    add_one_sided_globals(phrases);
    if (heaps_are_apart_) {
      phrases.push_back(fmt::format("undescribed members and blocks, and pointers to them ({})",
                                    is_reshaped_ ? "the patch changes a type" : "the heap moved"));
    }
    if (undescribed_has_differed_) {
      phrases.emplace_back("undescribed memory (after its first difference)");
    }
    for (std::string& phrase : phrases) phrase = printable(phrase);
    return phrases;
  }

 private:
  void add_one_sided_globals(std::vector<std::string>& phrases) const {
    std::set<const elf::Symbol*> common;
    for (const auto& [original, patched] : common_globals_) common.insert({original, patched});
    std::set<std::string> names;
    for (const WorldView* world : {&original_, &patched_}) {
      for (const elf::Symbol& global : globals_of(world->program())) {
        const bool is_the_compilers = is_guard(global) || global.name.starts_with("_ZSt");
        if (!common.contains(&global) && !is_the_compilers) names.insert(display_name(global));
      }
    }
    if (names.empty()) return;
    phrases.push_back(fmt::format("the globals {} (not in both builds)", fmt::join(names, ", ")));
  }

  void compare_undescribed(ComparedWorlds& worlds, std::vector<Difference>& found) {
    WordComparer words(worlds, heaps_are_apart_ ? is_no_heap_pointer : is_undescribed_in_both,
                       found);
    for (const auto& [original, patched] : common_globals_) {
      words.compare_changed(original->address, patched->address, original->size);
    }
    if (heaps_are_apart_) return;
    const ingame::WorldHeader first = original_.header();
    const ingame::WorldHeader second = patched_.header();
    words.compare_changed(first.heap_begin, first.heap_begin,
                          std::min(first.heap_end, second.heap_end) - first.heap_begin);
  }

  WorldView original_;
  WorldView patched_;
  Pairing pairing_;
  Relocation relocation_;
  const bool is_reshaped_;  // Values of a changed type are in new blocks, and so is what follows.
  std::vector<std::pair<const elf::Symbol*, const elf::Symbol*>> common_globals_;
  std::set<Run> equal_tables_;
  bool has_compared_ = false;
  bool undescribed_has_differed_ = false;
  bool heaps_are_apart_ = false;
};

Comparison::Comparison(const WorldView& original, const WorldView& patched,
                       const std::vector<std::string>& /*ignored_paths*/)
    : state_(std::make_unique<State>(original, patched)) {}
Comparison::~Comparison() = default;

Differences Comparison::compare() { return state_->compare(std::nullopt); }

Differences Comparison::compare(Changes changes) { return state_->compare(std::move(changes)); }

Differences Comparison::compare_copies(Changes changes) {
  return state_->compare_copies(std::move(changes));
}

std::vector<std::string> Comparison::not_compared() const { return state_->not_compared(); }

std::optional<std::string> Comparison::doubt_about_departures() const { return std::nullopt; }

std::vector<Difference> locate_differences(const WorldView& first, const WorldView& second) {
  Relocation relocation(first.program(), second.program());
  ComparedWorlds worlds(first, second, relocation, std::nullopt);
  Differences found;
  try {
    found = compare_values_once(first, second);
  } catch (const Error&) {
    found.values.clear();  // A damaged header hides every value; the bytes below still tell where.
  }
  const auto is_no_number = [](ComparedWorlds& both, uint64_t address, uint64_t) {
    const Type* type = both.original_places().type_at(address);
    return type == nullptr || !type->is_number();
  };
  const auto is_any = [](ComparedWorlds&, uint64_t, uint64_t) { return true; };
  WordComparer words(worlds, found.values.empty() ? +is_any : +is_no_number, found.values);
  words.compare_changed(kWorldAddress, kWorldAddress,
                        std::min(first.world().size(), second.world().size()));
  return found.values;
}

}  // namespace tickrec::types
