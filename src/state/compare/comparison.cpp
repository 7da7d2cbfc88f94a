#include "state/compare/comparison.hpp"

#include <fmt/ranges.h>

#include "base/error.hpp"
#include "base/text.hpp"
#include "state/compare/library_settings.hpp"
#include "state/compare/lua_comparer.hpp"
#include "state/compare/swap_comparison.hpp"
#include "state/compare/thread_comparer.hpp"
#include "state/compare/unreached_comparer.hpp"
#include "state/compare/word_comparison.hpp"
#include "state/types/value.hpp"

namespace tickrec::types {
namespace {

using Weight = Finding::Weight;

Changes in_order_and_apart(Changes changes) {
  // They are usually one world's and then the other's, each in order.
  const auto second = std::ranges::is_sorted_until(changes, {}, &Change::begin);
  if (!std::ranges::is_sorted(second, changes.end(), {}, &Change::begin))
    std::ranges::sort(second, changes.end(), {}, &Change::begin);
  std::ranges::inplace_merge(changes, second, {}, &Change::begin);
  Changes merged;
  for (const Change& change : changes) {
    if (merged.empty() || merged.back().end < change.begin) merged.push_back(change);
    merged.back().end = std::max(merged.back().end, change.end);
  }
  return merged;
}

std::string explain(const Finding& finding, std::string_view reason) {
  if (finding.texts[kOriginal].empty())
    return fmt::format("{} cannot be compared: {}", finding.path, reason);
  return fmt::format("{} is {} in the original and {} in the patch, but {}", finding.path,
                     finding.texts[kOriginal], finding.texts[kPatched], reason);
}

// The one comparison that both kinds of caller get.
class WorldComparer {
 public:
  WorldComparer(Both<WorldView> worlds, const ComparisonOptions& options)
      : builds_(worlds[kOriginal].program(), worlds[kPatched].program()),
        ignored_(options.ignored_paths),
        word_comparison_(builds_, worlds),
        walk_(builds_, worlds, ignored_, options.had_same_bytes),
        lua_(walk_, options),
        threads_(walk_, options.number_changes),
        unreached_(walk_, options.has_side_memory),
        compares_unreached_(std::ranges::count(options.ignored_paths, kUnreachedPath) == 0),
        are_alike_(!options.had_same_bytes) {
    walk_.may_have_other_fibres = options.has_parked_code;
    if (options.has_other_load) builds_.assume_other_save();
    if (options.had_same_bytes || options.had_scripts_swapped) builds_.assume_same_addresses();
    if (options.had_scripts_swapped) swap_comparison_.emplace(worlds);
  }

  // Without `changes`, every byte counts as changed.
  Differences compare(std::optional<Changes> changes) {
    lua_.forget_step();
    if (changes && threads_.has_threads()) changes->push_back(PartGraph::kStacks);
    if (changes) changes = in_order_and_apart(std::move(*changes));
    if (swap_comparison_ && !walk_.is_first) {
      const bool skips_walk = swap_comparison_->are_alike(changes, lua_.states());
      if (std::exchange(has_skipped_walk_, skips_walk)) changes.reset();
      if (skips_walk) return {};
    }
    are_alike_ = are_alike_ &&
                 (changes ? word_comparison_.are_alike(*changes) : word_comparison_.are_alike());
    Differences found{.are_alike = are_alike_};
    // Its bytes need not have changed as it was built, and only now can it be told what differs.
    if (walk_.late_constants.look(walk_.worlds[kOriginal], walk_.worlds[kPatched])) changes.reset();
    if (needs_full_walk_) changes.reset();
    if (are_alike_ && walk_.is_first) threads_.note_first_numbers();
    if (!are_alike_) {
      threads_.begin_step();
      std::vector<Finding> written = lua_.written_definitions();
      const bool is_late = !written.empty();
      if (is_late) unreached_.start_afresh();
      found = judge(is_late ? std::move(written) : find(changes));
      found.since_first_step = is_late;
      found.parts = walk_.graph.live_count();
      found.is_cut_short = found.parts > most_parts_;
      if (compares_unreached_ && !found.is_cut_short && found.values.empty() && !found.unsettled) {
        found.unsettled = unreached_.compare(changes);
        if (found.unsettled) found.remedy = Differences::Remedy::kIgnoreUnreached;
      }
    }
    walk_.is_first = false;
    return found;
  }

  void expect_end() {
    needs_full_walk_ = lua_.expect_end() || has_skipped_walk_;
    swap_comparison_.reset();
    threads_.expect_end();
  }

  std::optional<std::string> unlike_setting() {
    if (const std::optional<Finding> one = lua_.unlike_definition()) {
      return fmt::format("{} is {} in the original and {} in the patch", one->path,
                         one->texts[kOriginal], one->texts[kPatched]);
    }
    const auto unpaired = for_both([&](Side side) { return lua_.unpaired_variables(side); });
    if (!unpaired[kOriginal].empty() && !unpaired[kPatched].empty()) {
      return fmt::format(
          "a script's {} is only in the original, and may have become the patch's {}",
          unpaired[kOriginal].front(), unpaired[kPatched].front());
    }
    if (std::optional<std::string> moved = walk_.moved.uncompared()) return moved;
    return find_unlike_setting(walk_, lua_.states());
  }

  void stop_walks_after(uint64_t parts) { most_parts_ = parts; }

  bool is_first() const { return walk_.is_first; }

  std::vector<std::string> not_compared() const {
    std::vector<std::string> phrases;
    for (const Side side : kSides) {
      for (const std::string& field : lone_fields(side)) phrases.push_back(only_in(side, field));
      for (const std::string& global : lone_globals(side))
        phrases.push_back(only_in(side, "the global " + global));
    }
    for (const std::string& name : lua_.unpaired_variables(kOriginal))
      phrases.push_back(only_in(kOriginal, "a script's local " + name));
    for (const std::string& path : ignored_.all())
      phrases.push_back(printable(path) + " (ignored)");
    return phrases;
  }

  std::vector<std::string> new_state() const {
    std::vector<std::string> names = lone_fields(kPatched);
    std::ranges::move(lone_globals(kPatched), std::back_inserter(names));
    return names;
  }

 private:
  std::string doubt_about_order() const {
    return *walk_.reordered_table +
           " is keyed by addresses, and has another order since the builds allocate differently";
  }

  static std::string only_in(Side side, const std::string& what) {
    return fmt::format("{} (only in the {})", what, side == kOriginal ? "original" : "patch");
  }

  std::vector<std::string> lone_fields(Side side) const {
    std::vector<std::string> names;
    for (const BuildPair::Change& change : builds_.changes()) {
      for (const Field& field : change.match->types[side]->fields) {
        const auto is_it = [&](const Match::Member& moved) {
          return moved.fields[side]->name == field.name;
        };
        if (!change.is_closure && change.match->is_new(field, side) &&
            std::ranges::none_of(change.match->moved_members, is_it))
          names.push_back(printable(change.match->original().name + "::" + field.name));
      }
    }
    return names;
  }

  std::vector<std::string> lone_globals(Side side) const {
    std::vector<std::string> names;
    for (const elf::Symbol* global : builds_.lone_globals(side)) {
      const Catalogue::Global* declared = builds_.types(side).global(*global);
      if (declared != nullptr && !declared->is_const && !is_tools_own(*global) &&
          global->name != ingame::kThreadLocalsSymbol)
        names.push_back(printable(path_name(*global)));
    }
    return names;
  }

  bool compare_part(PartGraph::Id id) {
    walk_.begin_part(id);
    const Part part = walk_.graph.part(id);
    try {
      switch (part.form) {
        case Part::Form::kRoots:
          compare_roots(walk_);
          break;
        case Part::Form::kValues:
        case Part::Form::kSlice:
          compare_run(walk_, part);
          break;
        case Part::Form::kTarget:
          compare_target(walk_, part);
          break;
        case Part::Form::kShared:
          compare_shared_object(walk_, part);
          break;
        case Part::Form::kLookalikes:
          compare_lookalikes(walk_, part);
          break;
        case Part::Form::kBytes:
          compare_bytes(walk_, part);
          break;
        case Part::Form::kPadding:
          compare_inferred_padding(walk_, part);
          break;
        case Part::Form::kThreads:
          threads_.compare();
          break;
        case Part::Form::kLua:
        case Part::Form::kLuaNamesakes:
        case Part::Form::kLuaLeftovers:
        case Part::Form::kUpvalue:
          lua_.compare(part);
          break;
      }
    } catch (const Error& error) {
      if (error.cause() != Cause::kDamaged) throw;
      walk_.is_unsettled(error.what(), [] { return Both<std::string>(); });
    }
    return walk_.is_part_equal();
  }

  std::vector<Finding> find(const std::optional<Changes>& changes) {
    const auto compare = [this](PartGraph::Id id) { return compare_part(id); };
    walk_.begin(false);
    if (changes && walk_.graph.update(*changes, compare)) return {};
    unreached_.start_afresh();
    walk_.begin(true);
    walk_.graph.walk(compare, [this] {
      return walk_.difference_count() <= Differences::kMostListed &&
             walk_.graph.live_count() <= most_parts_;
    });
    return walk_.take_findings();
  }

  // If numbers may have changed their meaning, not every difference is one of the state.
  bool is_decisive(const Finding& finding) const {
    if (walk_.reordered_table || threads_.other_progress()) return false;
    if (finding.weight == Weight::kNewEnumerator) return true;
    if (!walk_.renumbering() || walk_.is_strict) return finding.weight < Weight::kUnsettled;
    return finding.weight == Weight::kDiffers;
  }

  Differences judge(const std::vector<Finding>& findings) const {
    Differences found;
    const bool differs =
        std::ranges::any_of(findings, [this](const Finding& one) { return is_decisive(one); });
    for (const Finding& finding : findings) {
      if (finding.weight == Weight::kRedefined) {
        found.redefined.push_back(finding.path);
      } else if (!differs) {
        if (found.unsettled) continue;
        std::string reason = finding.reason;
        if (threads_.other_progress()) {
          found.remedy = Differences::Remedy::kJudgeByCheck;
          reason = *threads_.other_progress();
        } else if (finding.weight != Weight::kUnsettled && walk_.reordered_table) {
          found.remedy = Differences::Remedy::kKeyByIds;
          reason = doubt_about_order();
        } else if (finding.weight != Weight::kUnsettled) {
          found.remedy = Differences::Remedy::kKeepNumbers;
          reason = *walk_.renumbering() + ", which an integer may hold or an array be indexed by";
        } else if (reason == kHoldsReshaped) {
          found.remedy = Differences::Remedy::kKeepStruct;
        }
        found.unsettled = explain(finding, printable(reason));
      } else if (finding.weight != Weight::kUnsettled) {
        found.more_values = found.values.size() == Differences::kMostListed;
        if (found.more_values) break;
        found.values.push_back({finding.path, finding.texts[kOriginal], finding.texts[kPatched]});
      }
    }
    return found;
  }

  BuildPair builds_;
  IgnoredPaths ignored_;
  WordComparison word_comparison_;
  Walk walk_;
  LuaComparer lua_;
  ThreadComparer threads_;
  UnreachedComparer unreached_;
  const bool compares_unreached_;
  bool are_alike_;
  std::optional<SwapComparison> swap_comparison_;
  bool has_skipped_walk_ = false;
  bool needs_full_walk_ = false;
  uint64_t most_parts_ = UINT64_MAX;
};

}  // namespace

Changes whole_pages(std::span<const uint32_t> pages) {
  Changes changes;
  for (const uint64_t page : pages)
    changes.push_back({page * ingame::kPageBytes, (page + 1) * ingame::kPageBytes});
  return changes;
}

class Comparison::State : public WorldComparer {
  using WorldComparer::WorldComparer;
};

Comparison::Comparison(const WorldView& original, const WorldView& patched, const Options& options)
    : state_(std::make_unique<State>(Both<WorldView>{original, patched}, options)) {
  for (const std::string& path : options.ignored_paths) {
    if (path == kUnreachedPath || path == kOpenFilesPath) continue;
    try {
      Value::root(patched).check_path(path);
    } catch (const Error&) {
      Value::root(original).check_path(path);
    }
  }
}

Comparison::~Comparison() = default;

Differences Comparison::compare() { return state_->compare(std::nullopt); }

Differences Comparison::compare(Changes changes) {
  return state_->is_first() ? compare() : state_->compare(std::move(changes));
}

Differences Comparison::name_some(Changes changes, uint64_t most_parts) {
  state_->stop_walks_after(most_parts);
  return compare(std::move(changes));
}

void Comparison::expect_end() { state_->expect_end(); }

std::optional<std::string> Comparison::unlike_setting() { return state_->unlike_setting(); }

std::vector<std::string> Comparison::not_compared() const { return state_->not_compared(); }

std::vector<std::string> Comparison::new_state() const { return state_->new_state(); }

std::vector<Difference> locate_differences(const WorldView& first, const WorldView& second) {
  std::vector<Difference> found;
  try {
    found = WorldComparer({first, second}, {{std::string(kUnreachedPath)}, true})
                .compare(std::nullopt)
                .values;
  } catch (const Error&) {
    found.clear();  // A damaged header hides every value; the bytes below still tell where.
  }
  const AddressNamer places(first);
  const auto text_of_word = [](const WorldView& world, uint64_t address) {
    const uint64_t word = world.read(address / 8 * 8);
    const elf::Symbol* symbol = world.program().file().symbol_at(word);
    if (symbol != nullptr) return "&" + printable(display_name(*symbol));
    return word >> 32 == 0 ? fmt::to_string(word) : fmt::format("{:#x}", word);
  };
  const BytesView ours = first.world().substr(0, second.world().size());
  for (auto next = ours.begin(); found.size() < Differences::kMostListed;) {
    next = std::mismatch(next, ours.end(), second.world().begin() + (next - ours.begin())).first;
    if (next == ours.end()) break;
    const uint64_t address = ingame::kWorldAddress + (next - ours.begin());
    const std::string path = printable(places.locate(address).name);
    if (std::ranges::count(found, path, &Difference::path) == 0)
      found.push_back({path, text_of_word(first, address), text_of_word(second, address)});
    next += 8 - address % 8;
  }
  return found;
}

}  // namespace tickrec::types
