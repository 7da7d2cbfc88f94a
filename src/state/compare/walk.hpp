#pragma once

#include <fmt/format.h>

#include <set>
#include <unordered_map>

#include "state/compare/build_pair.hpp"
#include "state/compare/contested_memory.hpp"
#include "state/compare/findings.hpp"
#include "state/compare/late_constants.hpp"
#include "state/compare/moved_state.hpp"
#include "state/compare/part_graph.hpp"
#include "state/types/address_namer.hpp"
#include "state/types/typed_world.hpp"

namespace tickrec::types {

// What the comparers of the forms of Part share: both worlds, the graph, and the place that has
// been reached in the current part.
class Walk {
 public:
  using Stage = PartGraph::Stage;
  using Texts = std::function<Both<std::string>()>;

  // While one lasts, the walk is within a field or an element, or has less to go by.
  class Within {
   public:
    Within(Walk& walk, PathPart part);
    Within(Walk& walk, Standing standing);
    // Doubtful, for this reason, which is a clause. As before if it is null.
    Within(Walk& walk, const char* doubt);
    Within(const Within&) = delete;
    ~Within();

   private:
    Walk& walk_;
    size_t depth_;
    IgnoredPaths::Progress progress_;
    Standing standing_;
    const char* doubt_;
    bool may_be_by_enum_;
  };

  // If it is `strict`, the worlds once had the same bytes. Constants and code then count as state,
  // and no guess excuses a difference.
  Walk(BuildPair& builds, Both<WorldView> views, const IgnoredPaths& ignored, bool is_strict);

  BuildPair& builds;
  Both<TypedWorld> worlds;
  PartGraph graph;
  LateConstants late_constants;
  MovedState moved{*this};
  std::set<Both<uint64_t>> constant_bytes;  // Where constant strings and vectors keep theirs.
  // By the original's address, the patch's for what plain pointers alone have held in both worlds.
  std::unordered_map<uint64_t, uint64_t> plainly_held;
  const bool is_strict;
  // The starts and sizes, in the original, of fibres' saved registers and stacks. The compiler
  // decides what lies there.
  std::map<uint64_t, uint64_t> fibre_memory;
  std::vector<EqualBuffer> equal_buffers;  // Only a full walk notes them.
  bool may_have_other_fibres = false;      // Then any untyped bytes may be such memory.
  // If set: whether the original's block with that payload has only Lua's own bookkeeping.
  std::function<bool(uint64_t)> is_luas_own;
  // For a server. The numbers of its threads, by the blocks that have their records and stacks.
  Both<std::map<uint64_t, uint32_t>> thread_blocks;
  std::function<void(Both<uint64_t> values)> compare_pointers_to_stacks;

  // Only a full walk explains itself, with paths and findings.
  void begin(bool explains);
  void begin_part(PartGraph::Id id);
  bool is_part_equal() const { return is_part_equal_; }
  // The state that both worlds have at the first walk, in which a patch's constants show.
  bool is_first = true;

  PartGraph::Id id() const { return id_; }
  Standing standing() const { return standing_; }
  bool is_ignored() const { return progress_.is_ignored; }
  bool may_ignore_within() const { return progress_.candidates != 0; }
  // Whether all that can hold a shared_ptr is in both builds, and is compared.
  bool compares_all_owners() const;
  void note_length(uint64_t length);
  // For a table whose rows are at addresses(row). If it is a constant that has gained or lost some
  // before its end, an index into it may now mean another row.
  void note_constant_rows(const Match& row, Both<uint64_t> counts,
                          const std::function<Both<uint64_t>(uint64_t)>& addresses);
  // As BuildPair's, with the constants that are in the worlds too.
  const std::optional<std::string>& renumbering() const { return renumbering_; }
  // The path of a table that is keyed by pointers, and has had another order in each world.
  std::optional<std::string> reordered_table;
  void note_reordered_table();
  bool explains() const { return explains_; }
  bool has_redefined_constants() const { return !redefined_constants_.empty(); }
  std::string path() const;

  void reads(Both<uint64_t> at, Both<uint64_t> sizes);
  // The part gets the present standing, or its own if that is less. A target that is
  // given kWholeBlock waits until kWithinBlock if it starts no block.
  void leads_to(Part part, Stage stage, bool is_owned = false,
                int64_t first_index = PartGraph::Route::kNoIndex);

  // `address` is the original's, and tells one finding from another. So may the bits above it.
  static constexpr int kAddressBits = 48;
  void differs(uint64_t address, const Texts& texts,
               Finding::Weight weight = Finding::Weight::kDiffers);
  // They lead to one thing in one world only, as the part `rival` shows.
  void differs_from(PartGraph::Id rival, uint64_t address, const Texts& texts);
  void is_unsettled(std::string_view reason, const Texts& texts);
  void is_redefined(const Texts& texts);
  // The findings of the last full walk.
  std::vector<Finding> take_findings();
  size_t difference_count() const { return difference_count_; }

  std::string text_of(Side side, const Type& type, uint64_t address);
  std::string text_of_pointer(Side side, uint64_t pointer, const Type* target);
  std::string text_of_word(Side side, uint64_t word);

 private:
  struct Found {
    Finding finding;
    PartGraph::Id id;
    uint64_t address = 0;  // Of a difference, in the original.
    PartGraph::Id rival = PartGraph::kNone;
  };

  void add(Finding::Weight weight, const Texts& texts, std::string_view reason = "");
  std::string label() const;
  bool is_patchs_constant(uint64_t address, const Texts& texts);
  bool may_be_a_fibres(const Found& found) const;
  bool may_be_mistyped(PartGraph::Id id) const;

  const IgnoredPaths& ignored_;
  bool explains_ = false;
  std::vector<Found> found_;
  std::set<uint64_t> reported_;
  std::unordered_set<PartGraph::Id> unequal_parts_;
  std::set<uint64_t> redefined_constants_;
  std::optional<std::string> renumbering_;
  size_t difference_count_ = 0;
  Both<std::optional<AddressNamer>> namers_;

  PartGraph::Id id_ = PartGraph::kNone;
  bool is_part_equal_ = true;
  std::vector<PathPart> path_;
  IgnoredPaths::Progress progress_;
  Standing standing_ = Standing::kDeclared;
  const char* doubt_ = nullptr;
  bool may_be_by_enum_ = false;
};

// The part that has paired the Lua object or the value at this address beyond doubt, or null.
const Part* firm_part_at(const Walk& walk, Side side, uint64_t address);

// Each compares one part, or one value within it. They call one another.
void compare_roots(Walk& walk);
void compare_runtime_state(Walk& walk);
void compare_run(Walk& walk, const Part& part);
void compare_value(Walk& walk, const Match& match, Both<uint64_t> at);
void compare_container(Walk& walk, const Match& match, Both<uint64_t> at);
void compare_lookalikes(Walk& walk, const Part& part);
// Of an array at `first` in the original, which the patch may have shortened.
void compare_lost_elements(Walk& walk, const Match& array, uint64_t first);
// `pointer` may be null, for a word of no known type. `address` is where the original keeps it.
// It may be a span, of `count` elements.
void compare_pointers(Walk& walk, const Match* pointer, uint64_t address, Both<uint64_t> values,
                      uint64_t count = 1);
// What only the counts of two shared_ptrs lead to: a larger object, and a deleter.
void compare_what_is_shared(Walk& walk, const Match& pointer, Both<uint64_t> at);
void compare_shared_object(Walk& walk, const Part& part);
void compare_target(Walk& walk, const Part& part);
// Leaves them for later, unless they are plainly equal.
void compare_storage(Walk& walk, Both<uint64_t> at, Both<uint64_t> sizes);
void compare_bytes(Walk& walk, const Part& part);
// Of values that may instead be one header, and the bytes that follow it.
void lead_to_padding(Walk& walk, const Match& element, Both<uint64_t> first, uint64_t count);
void compare_inferred_padding(Walk& walk, const Part& part);
// If both words could be addresses, compares them as such and returns true.
bool compare_as_addresses(Walk& walk, uint64_t address, Both<uint64_t> words);
// Whether two strings' unequal bytes are equal values of a struct that the patch reshapes.
bool hold_reshaped_structs(Walk& walk, Both<uint64_t> first, Both<uint64_t> sizes);
constexpr std::string_view kHoldsReshaped =
    "it holds the bytes of a struct that the patch reshapes";
// Whether they are locks that are in the same state, of which libc has set up only one.
bool differ_only_in_libcs_notes(const Walk& walk, const Match& match, Both<uint64_t> at);
// Whether it has no control characters.
bool is_text(BytesView text);
// Whether they are equal, and no word among them could be an address.
bool are_plainly_equal(const Walk& walk, Both<uint64_t> at, uint64_t size);

}  // namespace tickrec::types
