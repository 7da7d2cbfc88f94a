#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "base/step.hpp"
#include "protocol/rules.pb.h"

namespace tickrec::rerun {

// The sessions that a rule has nothing to do for unless they grow, in about 11 bytes each.
class ClosedSessions {
 public:
  using Stored = protocol::RuleProgress::Closed;

  explicit ClosedSessions(const Stored& stored);
  Stored stored() const;

  // The first step that would be new. Absent if the session is not closed.
  std::optional<Step> next_step_of(BytesView session) const;
  void close(BytesView session, Step next);
  void reopen(BytesView session);
  void keep_only(const std::vector<BytesView>& sessions);
  size_t size() const { return next_steps_.size(); }

 private:
  std::map<uint64_t, Step> next_steps_;
};

}  // namespace tickrec::rerun
