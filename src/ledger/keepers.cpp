#include "ledger/keepers.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "base/error.hpp"
#include "base/text.hpp"

#include "protocol/spread.hpp"

namespace tickrec::ledger {
namespace {

using protocol::RecorderInfo;

// A fourth, sixth or eighth keeper would be one more that can fail, and let no more be down.
size_t useful_count(size_t machines) {
  return machines < 3 ? machines : std::min(kMostKeepers, machines - 1 + machines % 2);
}

// A cluster with fewer others is too small for a seed's or a gateway's duties to matter.
constexpr size_t kAmpleChoice = kMostKeepers + 4;

// It stops at the most that could have seats, since Spread is for a few.
size_t machines_of(std::span<const Candidate> candidates, Candidate::Standing worst) {
  protocol::Spread machines;
  for (const Candidate& candidate : candidates) {
    if (candidate.standing <= worst) machines.add(candidate.recorder);
    if (machines.machines() == kMostKeepers) break;
  }
  return machines.machines();
}

}  // namespace

std::strong_ordering operator<=>(const Lineage& one, const Lineage& other) {
  const auto rank = [](const Lineage& lineage) {
    return std::tuple(lineage.origin() != 0, lineage.rebuilds(), lineage.attempt(),
                      lineage.origin(), lineage.rebuild());
  };
  return rank(one) <=> rank(other);
}

std::strong_ordering operator<=>(const Ballot& one, const Ballot& other) {
  return std::pair(one.round(), one.draw()) <=> std::pair(other.round(), other.draw());
}

bool is_newer(const Keepers& one, const Keepers& other) {
  if (one.lineage() == other.lineage())
    return std::tuple(one.since(), one.age_ms(), one.in_use()) >
           std::tuple(other.since(), other.age_ms(), other.in_use());
  const auto rank = [](const Keepers& keepers) {
    return std::tuple(keepers.established(), keepers.lineage().rebuilds(), keepers.in_use(),
                      keepers.age_ms(), keepers.lineage());
  };
  return rank(one) > rank(other);
}

int seat_of(const Keepers& keepers, const RecorderInfo& recorder) {
  const auto& seats = keepers.seats();
  auto seat = std::ranges::find(seats, recorder.id(), &RecorderInfo::id);
  if (seat == seats.end())
    seat = std::ranges::find(seats, recorder.address(), &RecorderInfo::address);
  return seat == seats.end() ? -1 : static_cast<int>(seat - seats.begin());
}

void Tally::add(const RecorderInfo& voter) {
  const int seat = seat_of(keepers_, voter);
  if (seat < 0) return;
  const bool is_its_own = keepers_.seats(seat).id() == voter.id();
  seats_[seat] = std::max(seats_[seat], is_its_own ? Seat::kAgreed : Seat::kStandIn);
}

void Tally::give_up(const std::string& recorder_id) {
  for (int seat = 0; seat < keepers_.seats_size(); ++seat) {
    if (keepers_.seats(seat).id() == recorder_id)
      seats_[seat] = std::max(seats_[seat], Seat::kGivenUp);
  }
}

// Most must really answer, or two sides of a split could each give the other up.
bool Tally::is_quorum() const {
  const auto count = [this](Seat kind) -> size_t { return std::ranges::count(seats_, kind); };
  const size_t empty_disks = count(Seat::kStandIn) + count(Seat::kGivenUp);
  return 2 * (count(Seat::kAgreed) + count(Seat::kStandIn)) > seats_.size() &&
         count(Seat::kAgreed) + std::min(empty_disks, kMostBadDisks) >= quorum_of(seats_.size());
}

std::string Tally::why_no_quorum() const {
  std::vector<std::string> missing;
  for (int seat = 0; seat < keepers_.seats_size(); ++seat) {
    if (seats_[seat] != Seat::kAgreed) missing.push_back(printable(keepers_.seats(seat).address()));
  }
  Tally drained = *this;
  std::ranges::replace(drained.seats_, Seat::kSilent, Seat::kGivenUp);
  return fmt::format("the ledger needs {} of its {} keepers, and does not hear {}; start {}, or {}",
                     quorum_of(seats_.size()), seats_.size(), fmt::join(missing, ", "),
                     missing.size() == 1 ? "that recorder" : "those recorders",
                     drained.is_quorum() ? "give up one that is gone with 'tickrec drain'"
                                         : "see 'tickrec rebuild --help'");
}

std::vector<RecorderInfo> choose_keepers(std::span<const Candidate> candidates) {
  using Standing = Candidate::Standing;
  // Five with one silent can lose no more than three can, and are better off when it is back.
  constexpr size_t kKeptDespiteSilence = 5;
  const size_t wanted =
      std::max(useful_count(machines_of(candidates, Standing::kNew)),
               std::min(kKeptDespiteSilence,
                        useful_count(machines_of(candidates, Standing::kSeatedButUnfit))));

  const bool has_choice = std::cmp_greater_equal(
      std::ranges::count(candidates, false, &Candidate::has_other_duties), kAmpleChoice);

  std::vector<RecorderInfo> chosen;
  protocol::Spread machines;
  std::map<std::string_view, size_t> in_zone;
  const auto rank = [&](const Candidate& candidate) {
    return std::tuple(candidate.standing == Standing::kSeatedButUnfit,
                      in_zone[candidate.recorder.zone()], has_choice && candidate.has_other_duties,
                      candidate.standing, std::string_view(candidate.recorder.id()));
  };
  while (chosen.size() < wanted) {
    const Candidate* best = nullptr;
    for (const Candidate& candidate : candidates) {
      if (best != nullptr && rank(candidate) >= rank(*best)) continue;
      if (!machines.has_machine(candidate.recorder)) best = &candidate;
    }
    if (best == nullptr)
      break;  // Two were counted whose names have turned out to be of one machine.
    chosen.push_back(best->recorder);
    machines.add(best->recorder);
    ++in_zone[best->recorder.zone()];
  }
  std::ranges::sort(chosen, {}, &RecorderInfo::id);
  return chosen;
}

}  // namespace tickrec::ledger
