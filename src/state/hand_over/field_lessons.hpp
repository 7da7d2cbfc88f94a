#pragma once

#include <map>
#include <span>

#include "state/hand_over/list_orders.hpp"

namespace tickrec::types {

// What debug information does not say of a field that both builds have: whether an integer holds a
// renumbered name, whether such a name indexes an array, and whether its first value is tuned. It
// is learnt from worlds that the two builds have made of the same inputs. So it is a guess, and
// only for a rebase or a bisect (rule 23).
class FieldLessons {
 public:
  // The numbers of one world, by key.
  struct Sample {
    std::map<std::string, std::vector<int64_t>> numbers;
    ListOrders::Lists lists;
  };

  // Both must outlive it.
  FieldLessons(const Program& original, const Program& patched);

  bool has_renumbered_names() const { return !numberings_.empty(); }
  bool has_tuned_values() const;
  // The patch's own world at the step of the converted one.
  void learn_from_own_world(BytesView recorded, BytesView own);
  Sample sample(Side side, BytesView world);
  // Of one step, in the order of the steps.
  void learn(const Both<Sample>& samples, bool is_step_0);

  // These take a world that has been converted for the patch, and return a clause for each change.
  // This throws kRefused if an array may be indexed by a renumbered enum, and nothing shows
  // whether.
  std::vector<std::string> renumber_fields(std::span<char> world);
  // A number that still has its old first value gets the new one.
  std::vector<std::string> retune_fields(std::span<char> world);

 private:
  struct Votes {
    uint64_t moves = 0, stays = 0, neither = 0;
  };
  using Ballot = std::map<std::pair<std::string, const Numbering*>, Votes>;
  struct FirstValues {
    Both<std::vector<int64_t>> values;  // Of each that a new room has, or one for all.
    bool is_for_all = false;
    bool is_of_step_0 = false;
    bool varies = false;  // In a new room.
  };

  void learn_first_values(const std::string& key, Both<const std::vector<int64_t>*> numbers,
                          bool is_step_0);
  // Whether play may have set it to the value that the original starts it at.
  bool may_be_played(const FieldValues& values, size_t position, size_t count,
                     Both<int64_t> first) const;
  const Numbering* numbering_of(const std::string& key) const;

  FieldWalk walk_;
  const std::vector<Numbering> numberings_;
  ListOrders lists_{numberings_};
  std::optional<Sample> own_;
  Ballot on_numbers_;
  std::map<std::string, std::optional<FirstValues>> first_values_;
  std::set<Both<int64_t>> lengths_;  // Of what a new room has more or fewer of.
};

}  // namespace tickrec::types
