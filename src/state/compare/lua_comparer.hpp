#pragma once

#include <map>

#include "state/compare/comparison.hpp"
#include "state/compare/lua_namesakes.hpp"
#include "state/compare/walk.hpp"
#include "state/scripts/edits.hpp"
#include "state/types/lua_state.hpp"

namespace tickrec::types {

// Compares two Lua states by their tables, upvalues and coroutines.
//
// A script keeps its constants where it keeps its state. So what differs from the start counts as a
// change of the program, until the original writes to it or to a table that holds it.
class LuaComparer {
 public:
  LuaComparer(Walk& walk, const ComparisonOptions& options);

  // Before the walks of each step.
  void forget_step() { own_blocks_.clear(); }
  void compare(const Part& part);
  // No step follows the next walk. Returns whether that must be a full one, since values were left
  // to show in later steps.
  bool expect_end();
  // What has differed from the start, and has now been written.
  std::vector<Finding> written_definitions() const;
  // After the last walk: a value that has differed from the start, and that code may yet write.
  std::optional<Finding> unlike_definition() const;
  // Those that can hold state, and that nothing in the other world is compared with.
  std::vector<std::string> unpaired_variables(Side side) const;
  // The main threads that any walk has met.
  const std::set<Both<uint64_t>>& states() const { return states_; }

 private:
  // A table, or one variable of the original's: a global, an upvalue or a local.
  struct Holder {
    lua::Value table;
    std::optional<lua::Value> key;
    uint64_t cell = 0;

    auto operator<=>(const Holder&) const = default;
  };
  // A variable that its own function's counterpart does not have.
  struct Loose : lua::Variable {
    lua::Value holder;  // The function that it is an upvalue of, if any.
    bool is_assigned = false;
  };
  struct Definition {
    Finding finding;
    std::vector<std::pair<Holder, uint64_t>> holders;  // With what each held at the start.
  };

  void compare_thread(Both<lua::Value> threads);
  void compare_frames(const Both<std::vector<lua::Frame>>& frames);
  void compare_unnamed(std::string_view name, const Both<std::vector<lua::Variable>>& values);
  template <typename Visit>
  void for_each_key(Both<lua::Value> tables, const Visit& visit);
  void compare_table(Both<lua::Value> tables);
  void compare_orders(Both<lua::Value> tables);
  void compare_namesakes(Both<lua::Value> tables);
  void compare_entry(Both<lua::Value> tables, uint64_t print, const Both<lua::Entry>& pair);
  void compare_function(Both<lua::Value> functions);
  void compare_code(Both<lua::Value> functions);
  void compare_twins(Both<lua::Value> functions);
  bool is_librarys_seed(Both<uint64_t> at, Both<uint64_t> sizes);
  void compare_userdata(Both<lua::Value> userdata);
  // `functions` are given if these are their upvalues.
  void compare_variables(const Both<std::vector<lua::Variable>>& variables,
                         Both<lua::Value> functions = {});
  std::vector<Loose> variables_behind(Side side, std::vector<Loose> all);
  void compare_moved(const Both<std::vector<Loose>>& lone);
  void pair_variables(Both<std::vector<Loose>>& left);
  void note_pair(Both<uint64_t> cells);
  void compare_leftovers(Both<uint64_t> threads);
  void pair_with_new_globals(std::vector<Loose>& locals, uint64_t patched_thread);
  scripts::Function code_of(Side side, lua::Value function) const;
  const scripts::Edits& edits();
  bool waits_alike(const lua::Frame& original, const lua::Frame& patched) const;
  void compare_sharing(const Part& cells);
  const std::set<std::string>& upvalues_assigned_by(lua::Value original);
  void compare_slot(const Holder& slot, Both<lua::Value> values);
  void report(const Holder& slot, Both<lua::Value> values);
  bool may_be_collected(Side side, lua::Value table, const lua::Entry& entry) const;
  bool are_equal(Both<lua::Value> values);
  std::optional<Standing> rival_of(Both<lua::Value> objects) const;
  uint64_t fingerprint_of_key(Side side, lua::Value key) const;
  uint64_t contents_of(const Holder& holder) const;
  Both<std::string> texts_of(Both<lua::Value> values) const;
  bool is_luas_own(uint64_t payload);
  bool is_globals(lua::Value table) const { return globals_.contains(table.bits); }

  Walk& walk_;
  Both<lua::Reader> readers_;
  const lua::Reader unwatched_;  // Of the original.
  const bool had_scripts_swapped_;
  const bool minds_orders_;
  const bool minds_mixed_orders_;
  Both<std::set<uint64_t>> scripts_;   // The code of all functions, at the start.
  std::set<Both<uint64_t>> versions_;  // Of the functions that the patch edits.
  std::map<uint64_t, std::set<Both<uint64_t>>>
      twins_;  // Paired prototypes, by the hash of their code.
  std::map<Both<uint64_t>, Both<Bytes>> seeds_;
  std::map<uint64_t, std::set<std::string>> assigned_upvalues_;  // By the hash of the code.
  std::set<uint64_t> assigned_cells_;                            // Of the original, at the start.
  std::set<uint64_t> globals_;
  Both<std::set<uint64_t>> paired_cells_;  // These three are of the start.
  Both<std::vector<Loose>> leftovers_;
  std::map<std::string, std::string> new_globals_;  // Their names, by their paths.
  std::map<uint64_t, std::string> made_global_;     // Its name now, by a local's cell.
  std::optional<scripts::Edits> edits_;
  std::set<Both<uint64_t>> later_versions_;  // Of edited functions that have been made since.
  std::set<Both<uint64_t>> states_;
  std::map<uint64_t, std::vector<lua::OwnBlock>> own_blocks_;  // Of the original's, by main thread.
  std::map<uint64_t, Holder> first_holders_;    // Of each of the original's objects, at the start.
  std::map<Holder, Both<uint64_t>> redefined_;  // With fingerprints of both values.
  std::vector<Definition> definitions_;
  bool is_last_ = false;
  bool has_put_off_values_ = false;
};

}  // namespace tickrec::types
