#pragma once

#include <map>

#include "state/compare/build_pair.hpp"
#include "state/compare/changes.hpp"

namespace tickrec::types {

// Tells whether two worlds are alike word for word, with pointers into the libraries read as
// symbols. Most patches leave them so until the first difference. If they change no type, such
// worlds are equal, and that costs only a look at the bytes that each step wrote.
class WordComparison {
 public:
  WordComparison(BuildPair& builds, Both<WorldView> worlds);

  // Both are for as long as the worlds have been alike.
  bool are_alike();
  // The worlds were alike before `changes`.
  bool are_alike(const Changes& changes);

 private:
  bool are_alike_in_heap(uint64_t begin, uint64_t end);
  bool are_alike_in_globals(uint64_t begin, uint64_t end);
  bool are_alike(Both<uint64_t> at, uint64_t size);

  BuildPair& builds_;
  Both<WorldView> worlds_;
  Both<std::map<uint64_t, const BuildPair::Global*>> globals_by_end_;
};

}  // namespace tickrec::types
