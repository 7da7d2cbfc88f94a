#pragma once

#include "state/hand_over/field_walk.hpp"
#include "state/hand_over/numbering.hpp"
#include "state/scripts/world_editor.hpp"

namespace tickrec::types {

// Learns which lists a renumbered enum indexes, and puts those into its new order. It is a part of
// FieldLessons.
class ListOrders {
 public:
  struct List {
    std::vector<int64_t> digests;  // Of its elements.
    Bytes bytes;                   // If it is on the heap, and the first of its key.
  };
  using Lists = std::map<std::string, std::vector<List>>;

  // They must outlive it.
  explicit ListOrders(const std::vector<Numbering>& numberings) : numberings_(numberings) {}

  bool is_of_interest(uint64_t length) const;
  // Of one step, in both builds.
  void learn(Both<const Lists*> samples, bool is_step_0);
  bool may_move(const std::string& key) const;

  // Of a converted world. Gives a clause if it has changed the list. Throws kRefused if it may be
  // indexed so and nothing shows whether, or if it is and cannot be changed.
  std::optional<std::string> rearrange(const FieldValues& list, scripts::WorldEditor& world);
  // After all of those. Throws kRefused if the world points to an element that has moved.
  void check_pointers(const WorldView& world) const;

 private:
  struct Votes {
    uint64_t moves = 0, stays = 0, neither = 0;
  };
  // On one key and one enum.
  struct Evidence {
    Votes of_elements, of_whole_lists;
    bool is_born_with_its_length = false;
    bool has_other_lengths = false;
    // The patch's, if its length has changed as the enum's has.
    std::optional<List> resized;
    uint64_t old_length = 0;
  };
  struct Moved {
    uint64_t end;
    std::string key;
    uint64_t vector = 0;  // The address of its own three pointers.
  };

  static void vote(const List& before, const List& after, const Numbering& numbering,
                   bool is_step_0, Evidence& evidence);
  const Evidence& evidence_on(const FieldValues& list, const Numbering& numbering) const;
  // Null if the list stays as it is.
  const Numbering* index_of(const FieldValues& list, const WorldView& world) const;
  void resize(const FieldValues& list, const Numbering& numbering, scripts::WorldEditor& world);

  const std::vector<Numbering>& numberings_;
  std::map<std::pair<std::string, const Numbering*>, Evidence> evidence_;
  std::set<std::pair<uint64_t, uint64_t>> done_;  // Regions may overlap.
  std::map<uint64_t, Moved> moved_;  // By the lowest address that only an element can have.
};

}  // namespace tickrec::types
