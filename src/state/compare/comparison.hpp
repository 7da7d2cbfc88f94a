#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "state/compare/changes.hpp"
#include "state/types/world_view.hpp"

namespace tickrec::types {

class NumberChanges;

// The path by which to ignore the blocks that no pointer leads to.
constexpr std::string_view kUnreachedPath = "(unreached)";
constexpr std::string_view kOpenFilesPath = "(open files)";

// Every text is safe for a terminal.
struct Difference {
  std::string path;
  std::string original;
  std::string patched;
};

struct Differences {
  static constexpr size_t kMostListed = 32;
  // What might settle it.
  enum class Remedy : uint8_t {
    kGiveTypes,
    kKeepNumbers,
    kKeyByIds,
    kIgnoreUnreached,
    kKeepStruct,
    kJudgeByCheck
  };

  // If there are any, the state differs.
  std::vector<Difference> values;
  bool more_values = false;
  // The `values` differed at the first call already, and have only now turned out to be state.
  bool since_first_step = false;
  // If there are no `values`: why the state may differ all the same, as a clause.
  std::optional<std::string> unsettled;
  Remedy remedy = Remedy::kGiveTypes;
  // The paths of code and constants in the worlds that differ, such as a script's. They are no
  // state, and only the first call lists them.
  std::vector<std::string> redefined;
  // Word for word, with pointers into the libraries read as symbols, now and at every call so far.
  bool are_alike = false;
  bool is_cut_short = false;
  uint64_t parts = 0;  // How many a whole walk of these worlds has, which is what it costs.
};

// Pages are 4 KiB.
Changes whole_pages(std::span<const uint32_t> pages);

struct ComparisonOptions {
  std::vector<std::string> ignored_paths;  // Like "stats.frames" or "enemies[].label".
  // In some earlier step. Whatever differs has then been written since, so it is state, even if it
  // is const or a script's function.
  bool had_same_bytes = false;
  bool has_parked_code = false;  // A fibre waits in a function that the patch changes.
  bool has_other_load = false;   // An engine loads by changed code, and so may save by it too.
  bool has_side_memory = false;  // The patch has globals outside its world, which may own blocks.
  // They had the same bytes until then, so a Lua function and its new body have one prototype.
  bool had_scripts_swapped = false;
  // Also doubts a Lua table that `next` goes through in another order, unless an address decides.
  bool minds_orders = false;
  // With that, also the order of the keys that are no objects, in a table that has both sorts.
  bool minds_mixed_orders = false;
  // If set, it is shared with the comparisons of earlier steps of the same two plays.
  std::shared_ptr<NumberChanges> number_changes;
};

// Compares all the state of two worlds by value, step after step. They may be of different builds.
class Comparison {
 public:
  using Options = ComparisonOptions;

  // Throws kInvalid for a path that is malformed, or that names a field which neither build has.
  Comparison(const WorldView& original, const WorldView& patched, const Options& options = {});
  ~Comparison();

  // Neither game may run meanwhile.
  Differences compare();
  // The same answer, from only what either world has changed since the last call. Changes may be in
  // any order, and overlap.
  Differences compare(Changes changes);
  // The last comparison, for worlds that are known to differ. It only names values, and stops after
  // `most_parts`. If it did, `is_cut_short` is set.
  Differences name_some(Changes changes, uint64_t most_parts);
  // Before the last comparison, which also looks at values that would have shown only later.
  void expect_end();
  // After the last comparison, if that found nothing: a library's setting that the builds have left
  // unlike, as a clause. It is asked for only then, so that it hides no difference that it causes.
  std::optional<std::string> unlike_setting();

  // What only one of the builds has, and what is ignored, such as "Enemy::armour (only in the
  // patch)".
  std::vector<std::string> not_compared() const;
  // The fields and globals that only the patch has, such as "Enemy::armour" and "g_combo".
  std::vector<std::string> new_state() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

// Names the bytes that differ between two worlds of one build, such as a live checkpoint and a
// re-run of the same step. Lists at most Differences::kMostListed.
std::vector<Difference> locate_differences(const WorldView& first, const WorldView& second);

}  // namespace tickrec::types
