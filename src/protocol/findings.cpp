#include "protocol/findings.hpp"

#include <algorithm>
#include <set>

namespace tickrec::protocol {
namespace {

// To know of more would not change wide_copies(), with up to eight copies.
constexpr int kMostMachinesNamed = 16;

void merge(Match& match, const Match& more) {
  match.set_doubted(match.doubted() || more.doubted());
  for (const std::string& holder : more.holders()) {
    if (std::ranges::count(match.holders(), holder) == 0) match.add_holders(holder);
  }
  for (const format::Tombstone& tombstone : more.tombstones()) {
    if (std::ranges::count(match.tombstones(), tombstone.hold(), &format::Tombstone::hold) == 0)
      *match.add_tombstones() = tombstone;
  }
}

size_t silent_machines_in(const Findings& findings, unsigned copies) {
  const auto& named = findings.silent_machines();
  const size_t machines = std::set<std::string_view>(named.begin(), named.end()).size();
  return machines + std::max<int64_t>(int64_t{silent_in(findings, copies)} - named.size(), 0);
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
  findings.mutable_silent_machines()->MergeFrom(more.silent_machines());
  for (const std::string& machine : more.answered_machines()) {
    if (findings.answered_machines_size() < kMostMachinesNamed &&
        std::ranges::count(findings.answered_machines(), machine) == 0)
      findings.add_answered_machines(machine);
  }
  findings.set_members(std::max(findings.members(), more.members()));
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

bool could_hide_release(const Findings& findings, unsigned copies) {
  return silent_machines_in(findings, copies) >= copies;
}

// A release needs the word of most machines anyway.
size_t wide_copies(unsigned copies, size_t machines) {
  return std::clamp<size_t>(machines / 2 + 1, copies, 2 * copies);
}

bool could_hide_wide_release(const Findings& findings, unsigned copies) {
  // Where they are not named, any number may be silent.
  if (std::cmp_greater(silent_in(findings, copies), findings.silent_machines_size())) return true;
  const size_t silent = silent_machines_in(findings, copies);
  const auto is_wholly_heard = [&](const std::string& machine) {
    return std::ranges::count(findings.silent_machines(), machine) == 0;
  };
  const size_t heard = std::ranges::count_if(findings.answered_machines(), is_wholly_heard);
  return silent >= wide_copies(copies, heard + silent);
}

const format::Tombstone* release_of(const Match& match) {
  const auto release = std::ranges::find(match.tombstones(), "", &format::Tombstone::hold);
  return release == match.tombstones().end() ? nullptr : &*release;
}

}  // namespace tickrec::protocol
