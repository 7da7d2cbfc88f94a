#pragma once

#include "protocol/edit_keys.hpp"
#include "protocol/mark_tags.hpp"
#include "rerun/checks/check.hpp"
#include "rerun/source/cluster_recording.hpp"

namespace tickrec::cli {

// `mark` is an id, or its first digits.
protocol::MarkSummary describe_mark(const rerun::Cluster& cluster, const std::string& mark);

// What `tickrec edit` does to each of its marks, as one change in the ledger.
struct MarkEdit {
  protocol::EditValues values;
  std::optional<rerun::CheckSource> check;  // The one that `values` has.
  protocol::Tags added_tags;
  protocol::Tags removed_tags;
  std::vector<std::string> filtered_keys;  // Of the edits by which marks were chosen.

  // A clause, if the mark does not fail the check or would be its own duplicate. It re-runs the
  // window to find out.
  std::optional<std::string> why_not_for(const rerun::Cluster& cluster,
                                         const protocol::MarkSummary& mark) const;

  // Tags that others add or remove meanwhile stay so.
  protocol::MarkSummary apply(const rerun::Cluster& cluster, const std::string& mark) const;
  // For a mark from a list of that version. Throws kRefused if someone has since changed what this
  // sets, or one of `filtered_keys`.
  void apply_as_listed(const rerun::Cluster& cluster, const protocol::MarkSummary& mark,
                       uint64_t version) const;
};

}  // namespace tickrec::cli
