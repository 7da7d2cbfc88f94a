#include "recorder/member/purge_choice.hpp"

#include <algorithm>

namespace tickrec::recorder {
namespace {

// What is freed as marks go, one after another.
class Tally {
 public:
  explicit Tally(const Holds& holds) : holds_(holds) {}

  // Returns whether that frees an object.
  bool add(const MarkId& mark) {
    const size_t freed_before = freed_by_.size();
    for (const HoldId& id : holds_.by_mark().at(mark)) {
      const Copy& copy = *holds_.find(id);
      for (const StoredObject* object : copy.pins.objects()) {
        if (++pins_[object] < object->held_pins) continue;
        bytes_ += object->footprint();
        freed_by_[object] = marks_;
      }
      bytes_ += copy.record_footprint();
    }
    ++marks_;
    return freed_by_.size() > freed_before;
  }
  uint64_t bytes() const { return bytes_; }
  // How many marks had gone before the one that freed it.
  std::optional<size_t> freed_by(const StoredObject* object) const {
    const auto found = freed_by_.find(object);
    return found == freed_by_.end() ? std::nullopt : std::optional(found->second);
  }

 private:
  const Holds& holds_;
  std::unordered_map<const StoredObject*, uint32_t> pins_;
  std::unordered_map<const StoredObject*, size_t> freed_by_;
  size_t marks_ = 0;
  uint64_t bytes_ = 0;
};

// An object's bytes are shared out among the holds that pin it.
struct Candidate {
  MarkId mark;
  double freed_bytes = 0;   // Its part of what all the candidates would free.
  bool is_in_vain = false;  // Most of its bytes would stay, for marks that are no candidates.
  double turn = 0;  // When its bytes are freed, so it is much the same for those that share.
};

void weigh(Candidate& candidate, const Holds& holds, const Tally& tally) {
  constexpr double kLeastPartFreed = 0.25;
  double all_bytes = 0;
  for (const HoldId& id : holds.by_mark().at(candidate.mark)) {
    for (const StoredObject* object : holds.find(id)->pins.objects()) {
      const double part_bytes = static_cast<double>(object->footprint()) / object->held_pins;
      all_bytes += part_bytes;
      if (const std::optional<size_t> turn = tally.freed_by(object)) {
        candidate.freed_bytes += part_bytes;
        candidate.turn += part_bytes * static_cast<double>(*turn);
      }
    }
  }
  candidate.is_in_vain = candidate.freed_bytes <= kLeastPartFreed * all_bytes;
  // Those go by their own age.
  candidate.turn = candidate.is_in_vain ? 0 : candidate.turn / candidate.freed_bytes;
}

auto bin_by_age(const Holds& holds) {
  std::vector<std::tuple<uint64_t, SessionId, MarkId>> by_age;
  by_age.reserve(holds.binned());
  for (const auto& [mark, version] : holds.bin())
    by_age.emplace_back(version, holds.session_of(mark).value(), mark);
  std::ranges::sort(by_age);
  return by_age;
}

// The oldest marks that would free `bytes`, in the order in which to purge them.
std::vector<Candidate> oldest(const Holds& holds, uint64_t bytes) {
  std::vector<Candidate> candidates;
  Tally tally(holds);
  for (const auto& [version, session, mark] : bin_by_age(holds)) {
    if (tally.bytes() >= bytes) break;
    if (!holds.by_mark().contains(mark)) {
      if (candidates.empty()) continue;
      break;
    }
    tally.add(mark);
    candidates.push_back({mark});
  }
  for (Candidate& candidate : candidates) weigh(candidate, holds, tally);
  std::ranges::stable_sort(candidates, {}, [](const Candidate& candidate) {
    return std::pair(candidate.is_in_vain, candidate.turn);
  });
  return candidates;
}

}  // namespace

std::vector<SessionId> paged_sessions_to_purge(const Holds& holds, const Catalogue& catalogue,
                                               uint64_t bytes) {
  constexpr size_t kMostSessions = 128;
  if (catalogue.bin_bytes() == 0 && catalogue.due().empty()) return {};
  std::set<SessionId> sessions;
  Tally tally(holds);
  uint64_t paged_bytes = 0;
  for (const auto& [version, session, mark] : bin_by_age(holds)) {
    // A row has the bytes of all its released marks, and these may be only some of them.
    if (tally.bytes() + paged_bytes / 4 >= 2 * bytes || sessions.size() == kMostSessions) break;
    if (const Row* row = catalogue.find(session); row == nullptr) {
      tally.add(mark);
    } else if (sessions.insert(session).second) {
      paged_bytes += row->head.bin_bytes;
    }
  }
  return {sessions.begin(), sessions.end()};
}

std::vector<MarkId> choose_to_purge(const Holds& holds, uint64_t bytes, uint64_t most_bytes) {
  std::vector<MarkId> marks;
  size_t useful_marks = 0;  // The rest, at the end, have freed little of what they are there for.
  double promised_bytes = 0;
  Tally tally(holds);
  // Twice, so that there is enough without those that would go in vain.
  for (const Candidate& candidate : oldest(holds, 2 * bytes)) {
    marks.push_back(candidate.mark);
    promised_bytes += candidate.freed_bytes;
    const bool frees_object = tally.add(candidate.mark);
    if (tally.bytes() > most_bytes) break;
    if (tally.bytes() >= bytes) return marks;
    if (frees_object && static_cast<double>(tally.bytes()) >= 0.9 * promised_bytes)
      useful_marks = marks.size();
  }
  marks.resize(useful_marks);
  return marks;
}

}  // namespace tickrec::recorder
