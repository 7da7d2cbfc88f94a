#pragma once

#include <memory>
#include <set>

#include "state/hand_over/first_values.hpp"

namespace tickrec::types {

// Learns the first values of a patch's new fields, from a room that the patch plays from step 0. A
// field has one if every value that the patch makes is first seen with the same.
class Births {
 public:
  // Both must outlive it. `wanted` are keys of fields.
  Births(const Program& original, const Program& patched, std::set<std::string> wanted);
  ~Births();

  // At the patched world of each step in turn.
  void look(BytesView world);
  // Whether more steps would cost too much, or add too little.
  bool has_seen_enough() const;
  // Of every new field that was seen, wanted or not.
  FirstValues first_values() const;

 private:
  class Watcher;
  std::unique_ptr<Watcher> watcher_;
};

}  // namespace tickrec::types
