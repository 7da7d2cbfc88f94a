#pragma once

#include <optional>
#include <set>
#include <string>

#include "load/queries.hpp"

namespace tickrec::load {

// Follows the marks that are short of copies in the first listing after a loss.
class RepairWatch {
 public:
  void see(const Holders& marks, const std::set<std::string>& destroyed, double at_s);

  const std::set<std::string>& waiting() const { return waiting_; }
  // Those of them for which no listing has named a holder that still exists.
  const std::set<std::string>& without_source() const { return without_source_; }
  // The time of the last listing that ended a mark's wait, or else of the first, if any.
  std::optional<double> progress_s() const { return progress_s_; }

 private:
  std::set<std::string> waiting_;
  std::set<std::string> without_source_;
  std::optional<double> progress_s_;
};

}  // namespace tickrec::load
