#pragma once

#include <string>
#include <vector>

#include "format/records.pb.h"

// A mark's description never changes, so its edit under kTagEditsKey says how its tags differ from
// those. That has a line "+TAG" or "-TAG" for each.
namespace tickrec::protocol {

using Tags = std::vector<std::string>;

constexpr const char* kRebasedTag = "rebased";  // `rebase` gives it to each mark that it makes.

// As they are now.
Tags tags_of(const format::MarkInfo& mark, std::string_view tag_edits);
// The edit that gives a mark these tags. Throws kInvalid past a limit.
std::string tag_edits_for(const format::MarkInfo& mark, const Tags& tags);

}  // namespace tickrec::protocol
