#include "recorder/member/purge_choice.hpp"

#include <algorithm>
#include <bit>

namespace tickrec::recorder {
namespace {

// Marks whose windows start from one checkpoint.
using Family = std::pair<SessionId, Step>;

struct Candidate {
  uint64_t release_version;
  Family family;
  MarkId mark;

  auto operator<=>(const Candidate&) const = default;
};

Family family_of(const Holds& holds, const MarkId& mark) {
  const Copy* chosen = nullptr;
  for (const HoldId& id : holds.by_mark().at(mark)) {
    const Copy* copy = holds.find(id);
    if (chosen == nullptr || copy->purpose == format::Hold::WINDOW) chosen = copy;
  }
  return {chosen->session, chosen->reach.first};
}

// What is freed as marks go, one after another.
class Tally {
 public:
  explicit Tally(const Holds& holds) : holds_(holds) {}

  // Returns whether that frees an object.
  bool add(const MarkId& mark) {
    bool frees_object = false;
    for (const HoldId& id : holds_.by_mark().at(mark)) {
      const Copy& copy = *holds_.find(id);
      for (const StoredObject* object : copy.pins.objects()) {
        if (++pins_[object] < object->held_pins) continue;
        bytes_ += object->footprint();
        frees_object = true;
      }
      bytes_ += copy.record_footprint();
    }
    return frees_object;
  }
  uint64_t bytes() const { return bytes_; }

 private:
  const Holds& holds_;
  std::unordered_map<const StoredObject*, uint32_t> pins_;
  uint64_t bytes_ = 0;
};

struct Group {
  std::vector<MarkId> marks;
  uint64_t bytes = 0;

  uint64_t bytes_per_mark() const { return bytes / marks.size(); }
};

// The oldest marks that would free `bytes`, by family. Those that free most for each come first.
std::vector<Group> oldest_groups(const Holds& holds, uint64_t bytes) {
  std::vector<Candidate> by_age;
  for (const auto& [mark, version] : holds.bin())
    by_age.push_back({version, family_of(holds, mark), mark});
  std::ranges::sort(by_age);
  std::vector<Group> groups;
  std::map<Family, size_t> places;
  Tally tally(holds);
  for (const Candidate& candidate : by_age) {
    if (tally.bytes() >= bytes) break;
    const auto [place, is_new] = places.try_emplace(candidate.family, groups.size());
    Group& group = is_new ? groups.emplace_back() : groups[place->second];
    const uint64_t before_bytes = tally.bytes();
    tally.add(candidate.mark);
    group.marks.push_back(candidate.mark);
    group.bytes += tally.bytes() - before_bytes;
  }
  // Among those of about one size, the oldest stays first.
  std::ranges::stable_sort(groups, [](const Group& one, const Group& other) {
    return std::bit_width(one.bytes_per_mark()) / 2 > std::bit_width(other.bytes_per_mark()) / 2;
  });
  return groups;
}

}  // namespace

std::vector<MarkId> choose_to_purge(const Holds& holds, uint64_t bytes, uint64_t most_bytes) {
  std::vector<MarkId> marks;
  size_t useful_marks = 0;  // The rest, at the end, free no object.
  Tally tally(holds);
  for (const Group& group : oldest_groups(holds, bytes)) {
    const size_t useful_before = useful_marks;
    for (const MarkId& mark : group.marks) {
      marks.push_back(mark);
      if (tally.add(mark)) useful_marks = marks.size();
      if (tally.bytes() > most_bytes) {
        marks.resize(useful_before);
        return marks;
      }
      if (tally.bytes() >= bytes) return marks;
    }
  }
  marks.resize(useful_marks);
  return marks;
}

}  // namespace tickrec::recorder
