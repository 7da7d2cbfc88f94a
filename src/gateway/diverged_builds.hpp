#pragma once

#include <map>
#include <set>

#include "gateway/index/backlog.hpp"
#include "protocol/inventory.pb.h"

namespace tickrec::gateway {

// The builds of which a kept mark has diverged. Recorders are told of them, and tell a room as it
// saves a mark, so F8 needs no gateway for that.
class DivergedBuilds {
 public:
  // Call it whenever the mark has changed.
  void review(const Mark& mark) {
    const bool is_kept =
        mark.state == protocol::MarkSummary::HELD || mark.state == protocol::MarkSummary::SHORT;
    const Entry entry{mark.info.made_unix_ms(), mark.id};
    // A file can claim any build. A backup's marks are the studio's own, unless they were imported.
    const bool is_own =
        !mark.session.imported() ||
        (mark.session.recovered() && mark.info.origin() != format::MarkInfo::IMPORT);
    if (is_kept && is_own && has_diverged(mark)) {
      if (marks_[mark.session.build()].insert(entry).second) newest_.clear();
    } else if (const auto build = marks_.find(mark.session.build());
               build != marks_.end() && build->second.erase(entry) > 0) {
      if (build->second.empty()) marks_.erase(build);
      newest_.clear();
    }
  }

  void review_group(const Mark& likeness) {
    if (has_diverged(likeness)) backlog_.add(likeness.group);
  }
  // Looks at a few more marks of those groups.
  void catch_up(const MarkStore& marks) {
    for (const MarkId& id : backlog_.take(marks, kMarksAtOnce, has_diverged)) {
      Mark spare;
      if (const Mark* mark = marks.peek(id, spare)) review(*mark);
    }
  }

  size_t mark_count() const {
    size_t count = 0;
    for (const auto& [build, marks] : marks_) count += marks.size();
    return count;
  }

  void name_in(protocol::Inventory::Reply& reply) {
    if (newest_.empty()) {
      for (const auto& [build, marks] : marks_) {
        newest_.emplace(*marks.rbegin(), build);
        if (newest_.size() > kMostNamed) newest_.erase(newest_.begin());
      }
    }
    for (const auto& [mark, build] : newest_) reply.add_diverged_builds(build);
  }

 private:
  // Every heartbeat's reply has them, and few rooms run an older build.
  static constexpr size_t kMostNamed = 16;
  using Entry = std::pair<int64_t, MarkId>;  // With the time at which it was made.

  static constexpr size_t kMarksAtOnce = 100;

  static bool has_diverged(const Mark& mark) { return mark.fact("proof").starts_with("diverged"); }

  Backlog backlog_;
  std::map<Bytes, std::set<Entry>> marks_;  // By build.
  std::map<Entry, Bytes> newest_;           // Empty if it must be worked out again.
};

}  // namespace tickrec::gateway
