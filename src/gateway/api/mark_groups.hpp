#pragma once

#include "protocol/crash_stack.hpp"
#include "protocol/gateway.pb.h"

namespace tickrec::api {

// Marks that seem to be of one bug.
struct MarkGroup {
  std::string kind;   // "crash", "hang", "check" or "duplicates". The rest are of kind "other".
  std::string title;  // It may have users' text.
  protocol::Stack stack;
  std::vector<const protocol::MarkSummary*> marks;  // In the order of their list.
};

// The largest first, and "other" last. Each has the title and stack of its newest mark, since lines
// move from build to build. `found` must outlive them.
std::vector<MarkGroup> group_marks(const protocol::SearchMarks::Reply& found);

}  // namespace tickrec::api
