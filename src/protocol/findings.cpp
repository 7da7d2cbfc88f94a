#include "protocol/findings.hpp"

#include <algorithm>
#include <map>

namespace tickrec::protocol {
namespace {

void merge(Match& match, const Match& more) {
  for (const std::string& holder : more.holders()) {
    if (std::ranges::count(match.holders(), holder) == 0) match.add_holders(holder);
  }
  for (const format::Tombstone& tombstone : more.tombstones()) {
    if (std::ranges::count(match.tombstones(), tombstone.hold(), &format::Tombstone::hold) == 0)
      *match.add_tombstones() = tombstone;
  }
}

void merge_roomiest(Findings& findings, const Findings& more) {
  constexpr int kMostInZone = 8;
  if (more.roomiest().empty()) return;
  std::vector<GetLoad::Reply> all(findings.roomiest().begin(), findings.roomiest().end());
  all.insert(all.end(), more.roomiest().begin(), more.roomiest().end());
  std::ranges::stable_sort(all, std::greater(), &GetLoad::Reply::free_share_bytes);
  findings.clear_roomiest();
  std::map<std::string, int> in_zone;
  for (GetLoad::Reply& load : all) {
    if (++in_zone[load.recorder().zone()] <= kMostInZone)
      *findings.add_roomiest() = std::move(load);
  }
}

}  // namespace

Subject subject_of(std::string prefix, Subject::Kind kind) {
  Subject subject;
  subject.set_prefix(std::move(prefix));
  subject.set_kind(kind);
  return subject;
}

void merge(Findings& findings, const Findings& more) {
  findings.set_answered(findings.answered() + more.answered());
  findings.set_silent(findings.silent() + more.silent());
  findings.set_members(std::max(findings.members(), more.members()));
  findings.mutable_named_silent()->MergeFrom(more.named_silent());
  merge_roomiest(findings, more);
  auto& matches = *findings.mutable_matches();
  for (const Match& match : more.matches()) {
    const auto known = std::ranges::find(matches, match.id(), &Match::id);
    if (known != matches.end()) {
      merge(*known, match);
    } else if (matches.size() < kMostMatches) {
      *matches.Add() = match;
    }
  }
}

unsigned silent_in(const Findings& findings, unsigned copies) {
  const unsigned asked = findings.answered() + findings.silent();
  return std::max({asked, findings.members(), copies}) - findings.answered();
}

const format::Tombstone* release_of(const Match& match) {
  const auto release = std::ranges::find(match.tombstones(), "", &format::Tombstone::hold);
  return release == match.tombstones().end() ? nullptr : &*release;
}

}  // namespace tickrec::protocol
