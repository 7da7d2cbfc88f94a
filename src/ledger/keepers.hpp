#pragma once

#include <compare>
#include <span>
#include <vector>

#include "ledger/agreement.pb.h"

// The arithmetic of keepers: how many there are, who they are, and what makes a quorum.
namespace tickrec::ledger {

constexpr size_t kMostKeepers = 9;
// Of any quorum, this many may have old, empty or cloned disks.
constexpr size_t kMostBadDisks = 2;

// Rule 26. Fewer than three keepers must all answer.
constexpr size_t quorum_of(size_t keepers) {
  return std::min(keepers, (keepers + kMostBadDisks) / 2 + 1);
}
static_assert(quorum_of(3) == 3 && quorum_of(5) == 4 && quorum_of(7) == 5 && quorum_of(9) == 6);

// With fewer, the ledger takes only changes to its members.
constexpr int fewest_keepers(unsigned copies) { return static_cast<int>(std::min(copies, 3U)); }

// An absent one is the least.
std::strong_ordering operator<=>(const Lineage& one, const Lineage& other);
inline bool operator==(const Lineage& one, const Lineage& other) {
  return std::is_eq(one <=> other);
}
std::strong_ordering operator<=>(const Ballot& one, const Ballot& other);
// Of two lineages, the established one supersedes the other, or else the one that was rebuilt more
// often, or else the one in use, or else the one that has run for longer. A lineage's rank only
// grows, so all come to agree.
bool is_newer(const Keepers& one, const Keepers& other);
inline bool outranks(const Keepers& one, const Keepers& other) {
  return one.lineage() != other.lineage() && is_newer(one, other);
}

// The place of `recorder`'s own seat, or else of the one that it stands in for by having its
// address. -1 if it has neither.
int seat_of(const Keepers& keepers, const protocol::RecorderInfo& recorder);

// Counts agreeing keepers.
class Tally {
 public:
  // `keepers` must outlive it.
  explicit Tally(const Keepers& keepers) : keepers_(keepers), seats_(keepers.seats_size()) {}

  void add(const protocol::RecorderInfo& voter);
  // An operator has said that it is gone, so it counts as an empty disk that agrees.
  void give_up(const std::string& recorder_id);
  bool is_quorum() const;
  // Who is missing, and what people can do about it.
  std::string why_no_quorum() const;

 private:
  enum class Seat : uint8_t { kSilent, kGivenUp, kStandIn, kAgreed };

  const Keepers& keepers_;
  std::vector<Seat> seats_;
};

struct Candidate {
  enum class Standing : uint8_t { kSeated, kNew, kSeatedButUnfit };  // The best is first.

  protocol::RecorderInfo recorder;
  Standing standing = Standing::kNew;
  bool has_other_duties = false;  // As in Options.
};

// The recorders that should be the keepers: one to a machine, as evenly over the zones as may be,
// with no other duties if there is ample choice, and with as few changes as that allows.
// `candidates` are all that may have a seat.
std::vector<protocol::RecorderInfo> choose_keepers(std::span<const Candidate> candidates);

}  // namespace tickrec::ledger
