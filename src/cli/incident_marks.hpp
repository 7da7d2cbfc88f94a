#pragma once

#include <map>

#include "cli/command.hpp"
#include "rerun/checks/check.hpp"
#include "rerun/sweep/sweep.hpp"

namespace tickrec::cli {

using Moment = std::pair<Bytes, uint64_t>;  // A session and a step.

// What every mark of this check's incidents is tagged with, by sweeps and by rules.
std::string tag_of(const rerun::CheckSource& check);
std::map<Moment, Bytes> marks_tagged(Context& context, const std::string& tag);
// The note and tags of an incident's mark. `maker` is the first tag.
format::MarkInfo incident_mark(const std::string& maker, const rerun::CheckSource& check,
                               std::string_view message);

struct IncidentMarks {
  std::string tag;  // They all have it, and so do those of any other sweep with this check.
  std::map<const rerun::Incident*, Bytes> ids;
  uint64_t made = 0;
  uint64_t over_the_limit = 0;
  std::vector<std::string> troubles;
};

// Marks the first step of each incident that this check has not marked before, up to `most` of
// them. Every room's first incident comes before any room's second.
IncidentMarks mark_incidents(Context& context, const std::vector<rerun::SweptRoom>& rooms,
                             const rerun::CheckSource& check, uint64_t most);

}  // namespace tickrec::cli
