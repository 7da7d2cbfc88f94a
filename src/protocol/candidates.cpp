#include "protocol/candidates.hpp"

#include <algorithm>
#include <map>
#include <numeric>

namespace tickrec::protocol {
namespace {

// One recorder that fails says nothing of its zone, but two do.
constexpr int kLossesThatEndAZone = 2;

void add_to(Spread& spread, const Candidate& candidate) {
  candidate.is_unknown() ? spread.add(candidate.machine(), candidate.info.zone())
                         : spread.add(candidate.info);
}

}  // namespace

void Candidates::learn(const RecorderInfo& info) {
  const auto same = [&](const Candidate& known) { return known.info.address() == info.address(); };
  if (std::ranges::none_of(candidates_, same)) candidates_.push_back({info});
}

void Candidates::correct(const os::Address& address, const RecorderInfo& info) {
  for (Candidate& candidate : candidates_) {
    if (candidate.info.address() != address || candidate.state != State::kUntried) continue;
    candidate.info = info;
    candidate.info.set_address(address);
  }
}

void Candidates::drop_moved() {
  const Spread held = spread({State::kHeld});
  std::set<Bytes> answered;
  for (const Candidate& candidate : candidates_) {
    // A holder answers for the other recorders of its machine, which are never asked.
    const bool is_beside_holder =
        candidate.state == State::kUntried && held.has_machine(candidate.info);
    if (candidate.state == State::kHeld || candidate.state == State::kFull || is_beside_holder)
      answered.insert(candidate.info.id());
  }
  answered.erase("");
  for (Candidate& candidate : candidates_) {
    const bool is_lacking = candidate.state == State::kAsked ||
                            candidate.state == State::kStalled || candidate.state == State::kFailed;
    if (is_lacking && answered.contains(candidate.info.id())) candidate.state = State::kMoved;
  }
}

Spread Candidates::spread(std::initializer_list<State> states) const {
  Spread covered;
  for (const Candidate& candidate : candidates_) {
    if (std::ranges::count(states, candidate.state) > 0) add_to(covered, candidate);
  }
  return covered;
}

bool Candidates::is_enough(const Spread& covered) const {
  return covered.machines() >= copies_ && covered.zones() >= zones_needed();
}

double Candidates::part_sent() const {
  std::vector<double> parts;
  for (const Candidate& candidate : candidates_) {
    if (candidate.state == State::kHeld) parts.push_back(1);
    if (candidate.state == State::kAsked || candidate.state == State::kStalled)
      parts.push_back(candidate.part_sent);
  }
  std::ranges::sort(parts, std::greater());
  parts.resize(copies_);
  return std::reduce(parts.begin(), parts.end()) / copies_;
}

int Candidates::losses_in(const std::string& zone) const {
  return static_cast<int>(std::ranges::count_if(candidates_, [&](const Candidate& candidate) {
    return candidate.info.zone() == zone &&
           (candidate.state == State::kStalled || candidate.state == State::kFailed);
  }));
}

size_t Candidates::zones_needed() const {
  if (settles_for_two_zones_) return std::min<size_t>(copies_, fewest_zones());
  Spread reachable = spread({State::kHeld, State::kAsked});
  for (const Candidate& candidate : candidates_) {
    if (candidate.state == State::kUntried &&
        losses_in(candidate.info.zone()) < kLossesThatEndAZone)
      add_to(reachable, candidate);
  }
  return std::min<size_t>(copies_, std::max(fewest_zones(), reachable.zones()));
}

size_t Candidates::fewest_zones() const {
  std::set<std::string> named;
  for (const Candidate& candidate : candidates_) {
    // What an old list says of a recorder does not bring back a zone that has been given up.
    const bool answered = candidate.state == State::kHeld || candidate.state == State::kFull;
    if (!candidate.info.zone().empty() && (answered || !zones_.whole))
      named.insert(candidate.info.zone());
  }
  if (named.empty() && !zones_.whole) return 0;
  named.insert(zones_.names.begin(), zones_.names.end());
  return zones_.names.empty() && !named.empty() ? 2 : std::min<size_t>(named.size(), 2);
}

Candidate* Candidates::best_addition(const Spread& covered) {
  const bool needs_zone = covered.zones() < zones_needed();
  Candidate* in_doubted_zone = nullptr;
  Candidate* fallback = nullptr;
  for (Candidate& candidate : candidates_) {
    if (candidate.state != State::kUntried || covered.has_machine(candidate.machine()) ||
        covered.has_machine(candidate.info))
      continue;
    if (!needs_zone || !covered.has_zone(candidate.info)) {
      if (!settles_for_two_zones_ || losses_in(candidate.info.zone()) == 0) return &candidate;
      if (in_doubted_zone == nullptr) in_doubted_zone = &candidate;
    }
    const bool may_help = covered.machines() < copies_ || candidate.is_unknown();
    if (fallback == nullptr && may_help) fallback = &candidate;
  }
  return in_doubted_zone != nullptr ? in_doubted_zone : fallback;
}

}  // namespace tickrec::protocol
