#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "game/types/world_view.hpp"

namespace tickrec::types {

// Every text is safe for a terminal.
struct Difference {
  std::string path;
  std::string original;
  std::string patched;
};

struct Differences {
  static constexpr size_t kMostListed = 32;

  // In values that the schema describes. These are differences in behaviour.
  std::vector<Difference> values;
  bool more_values = false;
  // In all other memory, with pointers read as symbols. The order of allocation alone can cause
  // these, so report them apart. They are listed by the first call that finds any, and no later
  // one.
  std::vector<Difference> undescribed;
  // The heaps have their blocks in other places, so only their described values were compared.
  bool heaps_are_apart = false;

  // If there are no `values`: why the state may differ all the same, as a clause.
  std::optional<std::string> unsettled;
  // Code and constants in the worlds that differ, such as a script's. Only the first call lists
  // them.
  std::vector<std::string> redefined;
  // The `values` differed at the first call already, and have only now turned out to be state.
  bool since_first_step = false;
  // Word for word, with pointers into the libraries read as symbols.
  bool are_alike = false;
};

// Bytes that may have changed, counted from the world's start.
struct Change {
  uint64_t begin;
  uint64_t end;
};
using Changes = std::vector<Change>;
// Pages are 4 KiB.
Changes whole_pages(std::span<const uint32_t> pages);

// Compares two worlds by value, step after step. They may be of different builds.
class Comparison {
 public:
  Comparison(const WorldView& original, const WorldView& patched,
             const std::vector<std::string>& ignored_paths = {});
  ~Comparison();

  // Neither game may run meanwhile.
  Differences compare();
  // The same answer, from only what either world has changed since the last call. Changes may be in
  // any order, and overlap.
  Differences compare(Changes changes);
  // In place of the first compare(), if the worlds have the same bytes everywhere else.
  Differences compare_copies(Changes changes);

  // What `values` cannot cover, as phrases, such as "enemies[].armour (only in the patch)". A
  // report of "no difference" must name them.
  std::vector<std::string> not_compared() const;
  // Why a crash of the patched build, or another message, need not be the patch's doing.
  std::optional<std::string> doubt_about_departures() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

// Names the bytes that differ between two worlds of one build, such as a live checkpoint and a
// re-run of the same step. Lists at most Differences::kMostListed.
std::vector<Difference> locate_differences(const WorldView& first, const WorldView& second);

}  // namespace tickrec::types
