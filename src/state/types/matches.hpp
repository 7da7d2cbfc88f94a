#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "state/types/both.hpp"
#include "state/types/type.hpp"

namespace tickrec::types {

// A type of the original build, and what stands in its place in the patched one.
struct Match {
  struct Member {
    Both<const Field*> fields;
    const Match* match;
    bool is_renamed = false;  // Or it is another field, which has taken this one's place.
  };
  // Where a byte of the original's value is in the patch's.
  struct Place {
    const Match* match;  // The innermost part that has the byte, or the one that was asked for.
    uint64_t patched_offset;
    bool is_padding = false;
    bool is_wanted = false;

    // Whether what was asked for is there. Raw memory does not say, unless that is bytes too.
    enum class Holds : uint8_t { kNo, kPerhaps, kYes };
    Holds holds(const Type* wanted) const;
  };
  // Two offsets in the patch's value, which are one unless an array's length has changed.
  struct End {
    uint64_t of_array;
    uint64_t after_as_many;  // Elements as the original's array has.
  };

  Both<const Type*> types{};
  std::vector<Member> members;  // The fields, or a variant's alternatives, that both have.
  // Fields that the patch seems to move into an inner struct or out of one. Their offsets are from
  // the start of this one, and their names are paths.
  std::vector<Member> moved_members;
  const Match* element = nullptr;
  const Match* ordering = nullptr;  // If both tables have an `ordering_state`.
  // If an enum indexes this array and the patch renumbers it: each element's new index.
  std::vector<std::optional<uint64_t>> new_indexes;

  bool is_compatible = true;  // A value of one can be compared with a value of the other.
  bool same_bytes = true;     // Its own bytes mean the same in both.
  bool is_plain = true;       // It has nothing but numbers, and storage.
  bool has_new_fields = false;
  bool must_move = false;  // A hand-over has to give its values other places.
  // Its `element` is of structs with two names, or of which only one is trivial.
  bool has_retyped_element = false;
  bool is_paired_in_doubt = false;  // A tuple's `members` go by place, and might as well not.

  const Type& original() const { return *types[kOriginal]; }
  const Type& patched() const { return *types[kPatched]; }
  uint64_t size(Side side) const { return types[side]->size; }
  // Whether an array of these may hold values of any type.
  bool is_of_bytes() const { return original().is_byte() && size(kPatched) == 1; }
  // Whether the patch changes it, but its values still fit where they are.
  bool is_rebuilt_in_place() const;
  // Whether a struct's first word stays as it is, as a link between free slots must.
  bool keeps_first_word() const;
  bool is_new(const Field& field, Side side) const;  // Or gone, if it is the original's.
  // Of an array's element. Nothing if the patch has no such element.
  std::optional<uint64_t> new_index(uint64_t index) const;

  // Whether some part of it, at any depth, starts at these offsets in the two builds.
  bool has_part_at(Both<uint64_t> offsets) const;
  // Descends to the byte at `offset`, and stops early at a value of type `wanted` that starts
  // there. Nothing if the patch has no such part.
  std::optional<Place> place_of(uint64_t offset, const Type* wanted = nullptr) const;
  // Whether the byte at this offset of the patch's value is of a declared type that both have,
  // and not in raw memory. `wanted` is as for place_of().
  bool is_declared_in_patch(uint64_t offset, const Type* wanted) const;
  // If an array of `wanted` ends at that offset of the original's, at any depth.
  std::optional<End> end_of_array_at(uint64_t offset, const Type& wanted) const;
};

bool is_one_or_array_of(const Type& type, const Type& wanted);

// Matches two builds' types, field by field, by name.
//
// Raw memory that has room for as many values of a changed struct in one build as in the other is a
// pool of them. Its Match is of two arrays, whatever the game declares.
class Matches {
 public:
  // `renumbered` are enums, and `reshaped` are the structs whose size or number of fields the patch
  // changes.
  explicit Matches(std::vector<Both<const Type*>> renumbered = {},
                   std::vector<Both<const Type*>> reshaped = {})
      : renumbered_(std::move(renumbered)), reshaped_(std::move(reshaped)) {}
  Matches(const Matches&) = delete;

  // It lasts as long as this does.
  const Match& of(const Type& original, const Type& patched);
  const std::deque<Match>& all() const { return matches_; }

 private:
  const Match& match(const Type& original, const Type& patched);
  const Match* match_pool(Both<const Type*> storage, std::string_view holder);
  void match_fields(Match& parent);
  void match_moved_fields(Match& parent);
  bool keeps_virtual_bases(const Type& original, const Type& patched);
  void match_alternatives(Match& variant);
  void match_indexes(Match& array) const;

  const std::vector<Both<const Type*>> renumbered_;
  const std::vector<Both<const Type*>> reshaped_;
  std::deque<Type> pools_;
  std::deque<Field> moved_fields_;
  std::deque<Match> matches_;
  std::map<Both<const Type*>, const Match*> known_;
  std::vector<Match*> lacking_element_;
};

bool has_word(std::string_view text, std::string_view word);

// Whether an array of this length could have an element for each of the enum's values, with or
// without a last enumerator that counts the others.
bool may_index(const Type& enumeration, uint64_t length);

}  // namespace tickrec::types
