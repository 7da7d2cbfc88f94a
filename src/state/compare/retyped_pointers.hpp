// Pointers that a patch declares to lead to another struct, as to a member's owner.
#pragma once

#include <deque>
#include <map>

#include "state/types/matches.hpp"

namespace tickrec::types {

class BuildPair;

class RetypedPointers {
 public:
  // Two pointers as ones to the larger of their structs.
  struct Widened {
    const Match* pointer;
    Both<uint64_t> offsets;  // What to take from their values.
  };

  explicit RetypedPointers(BuildPair& builds) : builds_(builds) {}

  // For the Match of what they lead to. A struct may get another name or other arguments, and a
  // first base has its subclass's address.
  bool may_have_other_values(const Match& target) const;
  // Nothing unless they are plain, and one struct has the other just once, after its start.
  const std::optional<Widened>& widened(const Match& pointer);

 private:
  std::optional<Widened> widen(const Match& pointer, Side narrow);

  BuildPair& builds_;
  std::deque<Type> types_;
  std::map<const Match*, std::optional<Widened>> widened_;
};

}  // namespace tickrec::types
