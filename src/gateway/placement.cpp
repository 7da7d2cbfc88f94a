#include "gateway/placement.hpp"

#include <algorithm>
#include <cmath>

#include "format/object.hpp"
#include "gateway/timing.hpp"

namespace tickrec::gateway {
namespace {

constexpr size_t kMostPlaced = 64;
constexpr size_t kDrawnFromStretch = 24;
constexpr size_t kDrawnFromAnywhere = 6;
// A recorder outside the map's stretch wins if those inside have this much more than it has: a part
// of the average load, and a few streams.
constexpr double kHandicap = 0.5;
constexpr double kHandicapStreams = 2;
constexpr double kNearlyFull = 0.97;

// The same on every gateway, and for as long as the map has that name.
RecorderId home_of(const std::string& map) {
  return RecorderId(format::object_id(map).view().substr(0, RecorderId::kSize));
}

}  // namespace

struct Placement::Candidate {
  const Recorder* recorder;
  bool full;
  bool beside_room;  // It would be lost together with the uplink's own copy.
  double cost;

  auto rank() const { return std::tuple(full, beside_room, cost, recorder->id); }
};

protocol::Place::Reply Placement::place(const protocol::Place& request) {
  if (host_.loop.now() >= next_census_) take_census();
  const size_t count = std::min<size_t>(std::max(request.count(), 1U), kMostPlaced);
  const size_t streaming = std::min<size_t>(count, index_.copies());

  std::vector<const Recorder*> chosen = choose(candidates(request, false), count);
  Spread spread;
  for (const Recorder* recorder : chosen) {
    if (recorder->share_used() < kNearlyFull) spread.add(recorder->info);
  }
  if (spread.machines() < count || spread.zones() < std::min(count, index_.goal().zones)) {
    chosen = choose(candidates(request, true), count);
  }

  protocol::Place::Reply reply;
  for (const Recorder* recorder : chosen) {
    if (static_cast<size_t>(reply.recorders_size()) < streaming) {
      recent_.push_back(
          {host_.loop.now(), SessionId(request.session()), request.map(), recorder->id});
      count_stream(recorder->id, request.map());
    }
    *reply.add_recorders() = recorder->info;
  }
  for (const auto& [zone, recorders] : index_.fleet().known_zones()) {
    if (!zone.empty()) reply.add_zones(zone);
  }
  return reply;
}

void Placement::take_census() {
  const os::Time now = host_.loop.now();
  next_census_ = now + 1s;
  streams_by_recorder_.clear();
  streams_by_map_.clear();
  streams_ = 0;
  for (const Recorder* recorder : index_.fleet().ring()) {
    for (const auto& [session, grew] : recorder->streams) {
      count_stream(recorder->id, index_.sessions().find(session)->info.map());
    }
  }
  while (!recent_.empty() && now - recent_.front().when >= kStreamIdle) recent_.pop_front();
  for (const Recent& choice : recent_) {
    const Recorder* recorder = index_.fleet().find(choice.recorder);
    const bool counted = recorder != nullptr && recorder->streams.contains(choice.session);
    if (!counted) count_stream(choice.recorder, choice.map);
  }
}

void Placement::count_stream(const RecorderId& recorder, const std::string& map) {
  ++streams_by_recorder_[recorder];
  ++streams_by_map_[map];
  ++streams_;
}

std::vector<Placement::Candidate> Placement::candidates(const protocol::Place& request,
                                                        bool whole_ring) {
  const std::vector<const Recorder*>& ring = index_.fleet().ring();
  if (ring.empty()) return {};
  const double average = static_cast<double>(streams_) / ring.size();
  // While rooms are few, a map gets about as many recorders as it has streams, not a wide stretch.
  const double length = streams_by_map_[request.map()] / std::max(average, kHandicapStreams);
  const size_t stretch =
      std::min(std::max<size_t>(std::ceil(length), index_.copies()), ring.size());
  const size_t start = index_.fleet().position(home_of(request.map())) % ring.size();

  std::vector<Candidate> candidates;
  const auto add = [&](size_t offset) {
    const Recorder* recorder = ring[(start + offset) % ring.size()];
    if (std::ranges::count(request.avoid(), recorder->id.view()) > 0) return;
    const double handicap = kHandicap * average + kHandicapStreams;
    const double used = recorder->share_used();
    // Squared, a share weighs little until it is well on its way to being full.
    const double cost = streams_by_recorder_[recorder->id] + (offset < stretch ? 0 : handicap) +
                        2 * handicap * used * used;
    candidates.push_back(
        {recorder, used >= kNearlyFull, recorder->info.machine() == request.machine(), cost});
  };
  const auto draw = [&](size_t count, size_t from) {
    const bool all = whole_ring || from <= 2 * count;
    for (size_t i = 0; i < (all ? from : count); ++i) add(all ? i : host_.random.below(from));
  };
  if (!whole_ring) draw(kDrawnFromStretch, stretch);
  draw(kDrawnFromAnywhere + request.count(), ring.size());
  return candidates;
}

std::vector<const Recorder*> Placement::choose(std::vector<Candidate> candidates,
                                               size_t count) const {
  std::ranges::sort(candidates, {}, &Candidate::rank);
  std::vector<const Recorder*> chosen;
  Spread spread;
  const auto first_to_help = [&](Goal goal) {
    return std::ranges::find_if(candidates, [&](const Candidate& candidate) {
      return goal.helped_by(candidate.recorder->info, spread);
    });
  };
  while (chosen.size() < count) {
    auto best = first_to_help(index_.goal());
    if (best == candidates.end()) best = first_to_help(index_.goal().in_any_zones());
    if (best == candidates.end()) break;
    chosen.push_back(best->recorder);
    spread.add(best->recorder->info);
  }
  return chosen;
}

}  // namespace tickrec::gateway
