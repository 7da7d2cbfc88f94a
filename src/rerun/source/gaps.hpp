#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/error.hpp"

namespace tickrec::rerun {

// What an answer lacks, or may lack, of all that was confirmed. A reader that is given one may
// answer in part, and its caller must then pass the gaps on. A reader that is given none throws.
class Gaps {
 public:
  // `clause` says what is lacking and why.
  void add(std::string clause) {
    if (std::ranges::count(clauses_, clause) == 0) clauses_.push_back(std::move(clause));
  }
  const std::vector<std::string>& clauses() const { return clauses_; }
  bool empty() const { return clauses_.empty(); }

  // Throws kUnavailable with all of them, if there is any.
  void require_none() const {
    std::string all;
    for (const std::string& clause : clauses_) all += (all.empty() ? "" : "; ") + clause;
    if (!empty()) throw Error(Cause::kUnavailable, all);
  }

 private:
  std::vector<std::string> clauses_;
};

}  // namespace tickrec::rerun
