#include "game/types/value_comparer.hpp"

#include "base/error.hpp"
#include "base/text.hpp"
#include "game/types/number.hpp"
#include "game/types/value.hpp"

namespace tickrec::types {
namespace {

constexpr uint64_t kTableBytes = 4 * ingame::kPageBytes;

std::string text_of(const WorldView& world, const Type& type, uint64_t address) {
  try {
    const Value value(world, type, address);
    if (value.form() != Value::Form::kList) return value.text();
    return fmt::format("{} elements", value.size());
  } catch (const Error&) {
    return "damaged";
  }
}

std::optional<Elements> read_elements(const WorldView& world, const Type& type, uint64_t address) {
  try {
    return elements_of(world, type, address);
  } catch (const Error&) {
    return std::nullopt;
  }
}

BytesView without_trailing_zeros(BytesView text) {
  return text.substr(0, text.find_last_not_of('\0') + 1);
}

// Owned elements wait in a queue, so that a long chain of them cannot overflow the stack.
class ValueComparer {
 public:
  ValueComparer(ComparedWorlds& worlds, std::set<Run>& equal_tables, Differences& found)
      : worlds_(worlds),
        were_equal_(std::exchange(equal_tables, {})),
        are_equal_(equal_tables),
        found_(found) {}

  void compare_all(const Match& root) {
    queue_.push_back({&root, worlds_.original.header().root, worlds_.patched.header().root, 1});
    for (size_t i = 0; i < queue_.size() && !found_.more_values; ++i) {
      if (i > worlds_.original.world().size() / 8) {
        fail(Cause::kDamaged, "the world's described containers form a cycle");
      }
      compare_run(queue_[i]);
    }
  }

 private:
  void compare_run(const Run run) {
    const Match& match = *run.match;
    if (!match.is_compatible) return;
    const bool is_table =
        !match.owns_memory && run.count > 1 && run.count * match.original->size >= kTableBytes;
    if (!is_table) return compare_part(run, 0, run.count);

    const size_t found_before = found_.values.size();
    if (were_equal_.contains(run) || was_copied(run)) {
      for (const auto& [first, end] : changed_parts(run)) compare_part(run, first, end);
    } else {
      compare_part(run, 0, run.count);
    }
    if (found_.values.size() == found_before && !found_.more_values) are_equal_.insert(run);
  }

  bool was_copied(const Run& run) const {
    return worlds_.are_copies && run.original == run.patched &&
           run.original >= ingame::kWorldAddress && run.match->same_bytes &&
           !run.match->has_pointers;
  }

  // Ranges of indexes, in order and apart.
  std::vector<std::pair<uint64_t, uint64_t>> changed_parts(const Run& run) const {
    std::vector<std::pair<uint64_t, uint64_t>> parts;
    const auto add = [&](uint64_t address, uint64_t stride) {
      worlds_.for_each_changed(address, run.count * stride, [&](uint64_t offset, uint64_t length) {
        parts.emplace_back(offset / stride, (offset + length + stride - 1) / stride);
      });
    };
    add(run.original, run.match->original->size);
    const auto of_original = std::ssize(parts);
    if (run.patched != run.original || !run.match->same_bytes)
      add(run.patched, run.match->patched->size);
    std::ranges::inplace_merge(parts, parts.begin() + of_original);
    uint64_t covered = 0;
    for (auto& [first, end] : parts) {
      first = std::max(first, covered);
      covered = end = std::max(end, first);
    }
    return parts;
  }

  void compare_part(const Run& run, uint64_t first, uint64_t end) {
    const Match& match = *run.match;
    uint64_t original = run.original + first * match.original->size;
    uint64_t patched = run.patched + first * match.patched->size;
    if (first == end) return;
    if (match.same_bytes && !match.owns_memory && !match.has_pointers &&
        have_equal_bytes(original, patched, (end - first) * match.original->size)) {
      return;
    }
    for (uint64_t i = first; i < end && !found_.more_values; ++i) {
      compare_value(match, original, patched);
      original += match.original->size;
      patched += match.patched->size;
    }
  }

  bool have_equal_bytes(uint64_t original, uint64_t patched, uint64_t size) const {
    return worlds_.original.bytes(original, size) == worlds_.patched.bytes(patched, size);
  }

  void compare_value(const Match& match, uint64_t original, uint64_t patched) {
    const Type& type = *match.original;
    if (type.kind == TICKREC_TYPE_STRUCT) {
      for (const Match::Member& member : match.members) {
        compare_run({member.match, original + member.original->offset,
                     patched + member.patched->offset, 1});
      }
    } else if (type.embeds_elements() || type.owns_elements()) {
      compare_container(match, original, patched);
    } else if (!are_equal_scalars(match, original, patched)) {
      report(match, original, patched);
    }
  }

  bool are_equal_scalars(const Match& match, uint64_t original, uint64_t patched) {
    const BytesView first = worlds_.original.bytes(original, match.original->size);
    const BytesView second = worlds_.patched.bytes(patched, match.patched->size);
    switch (match.original->kind) {
      case TICKREC_TYPE_OPAQUE:
        return true;  // It is compared with the rest of the undescribed memory.
      case TICKREC_TYPE_TEXT:
        return without_trailing_zeros(first) == without_trailing_zeros(second);
      case TICKREC_TYPE_POINTER:
        return are_equal_pointers(match, worlds_.original.read(original),
                                  worlds_.patched.read(patched));
      default:
        if (match.same_bytes) return first == second;
        return convert_number(*match.original, first, *match.patched) == second;
    }
  }

  bool are_equal_pointers(const Match& match, uint64_t original, uint64_t patched) {
    if (worlds_.relocation.are_alike(original, patched, worlds_.patched)) return true;
    if (original == 0 || patched == 0 || worlds_.original.program().holds(original) ||
        worlds_.patched.program().holds(patched)) {
      return false;
    }
    // Two pointers to undescribed memory have no paths, and so count as equal here.
    return worlds_.original_places().path_of_target(original, match.original->element) ==
           worlds_.patched_places().path_of_target(patched, match.patched->element);
  }

  void compare_container(const Match& match, uint64_t original, uint64_t patched) {
    const Type& type = *match.original;
    const auto first = read_elements(worlds_.original, type, original);
    const auto second = read_elements(worlds_.patched, *match.patched, patched);
    if (!first || !second) {
      if (first || second || !have_equal_bytes(original, patched, type.size)) {
        report(match, original, patched);
      }
      return;
    }
    const uint64_t common = std::min(first->count, second->count);
    const bool is_resized = first->count != second->count && type.kind != TICKREC_TYPE_ARRAY;
    if (is_resized || (type.kind == TICKREC_TYPE_STRING &&
                       !have_equal_bytes(first->first, second->first, common))) {
      report(match, original, patched);
    }
    if (type.kind == TICKREC_TYPE_STRING || common == 0) return;

    if (type.embeds_elements()) {
      compare_run({match.element, original, patched, common});
    } else if (first->scattered.empty()) {
      queue_.push_back({match.element, first->first, second->first, common});
    } else {
      for (uint64_t i = 0; i < common; ++i) {
        queue_.push_back({match.element, first->address(i), second->address(i), 1});
      }
    }
  }

  void report(const Match& match, uint64_t original, uint64_t patched) {
    if (found_.values.size() == Differences::kMostListed) {
      found_.more_values = true;
      return;
    }
    const Locator& places = worlds_.original_places();
    const std::optional<std::string> path = places.path_of_target(original, match.original);
    found_.values.push_back({printable(path ? *path : places.locate(original).name),
                             text_of(worlds_.original, *match.original, original),
                             text_of(worlds_.patched, *match.patched, patched)});
  }

  ComparedWorlds& worlds_;
  const std::set<Run> were_equal_;
  std::set<Run>& are_equal_;
  Differences& found_;
  std::vector<Run> queue_;
};

}  // namespace

void compare_values(ComparedWorlds& worlds, const Pairing& pairing, std::set<Run>& equal_tables,
                    Differences& found) {
  ValueComparer(worlds, equal_tables, found).compare_all(pairing.root());
}

Differences compare_values_once(const WorldView& original, const WorldView& patched) {
  Relocation relocation(original.program(), patched.program());
  ComparedWorlds worlds(original, patched, relocation, std::nullopt);
  std::set<Run> equal_tables;
  Differences found;
  compare_values(worlds, Pairing(original.program(), patched.program()), equal_tables, found);
  return found;
}

}  // namespace tickrec::types
