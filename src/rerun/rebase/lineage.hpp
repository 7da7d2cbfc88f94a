#pragma once

#include <cstdlib>

#include "base/limits.hpp"
#include "format/object.hpp"
#include "protocol/edit_keys.hpp"

namespace tickrec::rerun {

// Where a mark stands in a line of marks, each of which was rebased from the one before.
struct Lineage {
  std::string first_mark;  // In hex.
  uint64_t rebases = 0;    // Since that one.
};

// `mark` is its whole id, in hex.
inline Lineage lineage_of(const std::string& mark, const protocol::EditValues& edits) {
  const std::string first = protocol::value_of(edits, protocol::kRebasedFromKey);
  const std::string rebases = protocol::value_of(edits, protocol::kRebasesKey);
  return {first.empty() ? mark : first, std::strtoull(rebases.c_str(), nullptr, 10)};
}

// A rebased mark lists the checks that its forerunners kept when each was rebased. It stands for
// such a mark only while that has one of these, whatever its own check has become.
inline std::string digest_of_check(const protocol::EditValues& edits) {
  return format::object_id(protocol::value_of(edits, protocol::kCheckKey)).hex().substr(0, 16) +
         ' ';
}

// That list for a mark that is rebased from one with these edits. The oldest make way.
inline std::string rebased_checks_after(const protocol::EditValues& edits) {
  std::string list = protocol::value_of(edits, protocol::kRebasedChecksKey);
  const std::string digest = digest_of_check(edits);
  if (list.find(digest) == list.npos) list += digest;
  while (list.size() > limits::kNoteBytes) list.erase(0, digest.size());
  return list;
}

}  // namespace tickrec::rerun
