#pragma once

#include <optional>
#include <string>
#include <vector>

#include "format/records.hpp"
#include "format/report.pb.h"

// Why steps have no record. A gap and an eviction look the same in what is stored, so it takes the
// room's own account to tell them apart.
namespace tickrec::format {

// Adds a gap. An account names only the latest few, and says nothing of the steps before those.
void add_gap(LogAccount& account, StepRange steps);
// Says nothing of the steps before `step`. A hole after it is a gap.
LogAccount account_from(Step step);

struct MissingLog {
  std::string why;       // Names the steps.
  bool evicted = false;  // None of them is known to be a gap, or past the end of the log.
};

// `newest` is the last step of which there is a record, if any.
MissingLog explain_missing(const std::vector<StepRange>& missing, std::optional<Step> newest,
                           const LogAccount& account);

// The last few of `ranges`, and how many more there are.
std::string name_some(const std::vector<StepRange>& ranges);

}  // namespace tickrec::format
