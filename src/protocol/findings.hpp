#pragma once

#include "base/ids.hpp"
#include "protocol/directory.pb.h"

namespace tickrec::protocol {

// Two show that a prefix is ambiguous. The rest allow for those that turn out not to count.
constexpr int kMostMatches = 8;

Subject subject_of(std::string prefix, Subject::Kind kind);

// Each recorder that `more` counts must be one that `findings` does not.
void merge(Findings& findings, const Findings& more);

// Whether everybody was asked, even if not all answered.
inline bool is_survey(const Findings& findings) { return findings.members() > 0; }
// How many of a survey's recorders did not answer. A roster that is too short for the `copies`
// that every mark has is not the whole cluster's.
unsigned silent_in(const Findings& findings, unsigned copies);

inline bool is_session(const Match& match) { return match.id().size() == SessionId::kSize; }
// Null unless the mark was purged.
const format::Tombstone* release_of(const Match& match);
// False for an id of which only withdrawn attempts are known.
inline bool exists(const Match& match) {
  return !match.holders().empty() || release_of(match) != nullptr;
}

}  // namespace tickrec::protocol
