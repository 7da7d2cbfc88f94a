#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/bytes.hpp"

// The keys of a mark's edits that mean something to tickrec. docs/formats/json.md lists them. The
// ledger knows nothing of them, so each value may have limits::kNoteBytes.
namespace tickrec::protocol {

constexpr const char* kCheckKey = "check";  // Lua source.
constexpr const char* kCheckNameKey = "check_name";
constexpr const char* kDuplicateOfKey = "duplicate_of";  // A mark's id, in hex.
constexpr const char* kTagEditsKey = "tag_edits";        // See mark_tags.hpp.
// Of a mark that `rebase` made: the id of the first in that line of marks, and its place in that.
constexpr const char* kRebasedFromKey = "rebased_from";
constexpr const char* kRebasesKey = "rebases";
constexpr const char* kRebasedChecksKey = "rebased_checks";  // See rerun/rebase/lineage.hpp.
// The ids, in hex, of holds that `recover` found lost and could not bring back. The mark is whole
// without them. A copy that turns up is still used.
constexpr const char* kLostHoldsKey = "lost_holds";
// See crash_stack.hpp. Like the rest of a proof, each cluster's workers make it for themselves.
constexpr const char* kStackKey = "proof_stack";

// A kept check is as it was written, up to this.
constexpr std::string_view kBeforeAddedRenames = "\n-- Added by tickrec rebase:\n";

// The winning value of each key. One that was cleared may be here, and is then empty.
using EditValues = std::map<std::string, std::string>;

// Empty if it is not set. `values` may also be a summary's facts.
template <typename Values>
std::string value_of(const Values& values, const std::string& key) {
  const auto found = values.find(key);
  return found == values.end() ? "" : found->second;
}

// Whether a value of kLostHoldsKey names that hold.
inline bool is_among_lost_holds(std::string_view lost_holds, BytesView hold) {
  return lost_holds.find(to_hex(hold)) != lost_holds.npos;
}

// Code and ids would match a search by chance, and a search can release marks.
inline bool is_searched_key(std::string_view key) {
  for (const char* unsearched : {kCheckKey, kDuplicateOfKey, kTagEditsKey, kRebasedFromKey,
                                 kRebasesKey, kRebasedChecksKey, kLostHoldsKey}) {
    if (key == unsearched) return false;
  }
  return true;
}

}  // namespace tickrec::protocol
