#include "gateway/placement.hpp"

#include <algorithm>
#include <ranges>

#include "format/object.hpp"
#include "gateway/index/timing.hpp"
#include "protocol/recorder_choice.hpp"

namespace tickrec::gateway {
namespace {

constexpr size_t kMostPlaced = 64;
constexpr size_t kRunLength = 6;
constexpr size_t kLeastRuns = 3;  // Or maps with one room each would pile up by chance.
constexpr size_t kRunsCompared = 8;
// A map's list has this many times the recorders that its rooms would fill to the average.
constexpr double kListSlack = 2.5;
// A recorder that lacks the map wins if those that have it are busier by a part of the average
// load, and a few streams.
constexpr double kHandicap = 0.25;
constexpr double kHandicapStreams = 2;
constexpr double kNearlyFull = 0.92;   // Windows stop at 0.95, to leave room for their shortcuts.
constexpr uint64_t kSpareScatter = 4;  // In streams.
constexpr size_t kDrawnFromZone = 16;
constexpr size_t kSmallFleet = 96;

size_t map_of(const protocol::Place& request) { return std::hash<std::string>()(request.map()); }

// Where a run of a map's list starts on the ring. It moves only if that very recorder comes or
// goes.
RecorderId start_of_run(const std::string& map, size_t run) {
  const ObjectId digest = format::object_id(fmt::format("{} {}", run, map));
  return RecorderId(digest.view().substr(0, RecorderId::kSize));
}

}  // namespace

struct Placement::Candidate {
  const Recorder* recorder;
  bool full;
  bool beside_room;  // It would be lost together with the uplink's own copy.
  bool has_slow_disk;
  double cost;

  auto order() const { return std::tuple(full, beside_room, has_slow_disk, cost, recorder->id); }
};

protocol::Place::Reply Placement::place(const protocol::Place& request) {
  // A gateway that is cut off from the recorders leaves the answer to another.
  if (index_.fleet().silent() == index_.fleet().all().size())
    fail(Cause::kUnavailable, "no recorder can be heard");
  if (!request.sought().empty()) return find(request);
  if (host_.loop.now() >= next_census_) take_census();
  const size_t count = std::min<size_t>(std::max(request.count(), 1U), kMostPlaced);
  const size_t streaming = wants_spares(request) ? 0 : std::min<size_t>(count, index_.copies());

  std::vector<const Recorder*> chosen = choose(rank(draw_from_list(request), request), count);
  Spread spread;
  for (const Recorder* recorder : chosen) {
    if (recorder->share_used() < kNearlyFull) spread.add(recorder->info);
  }
  if (spread.machines() < count || spread.zones() < std::min(count, index_.goal().zones)) {
    chosen = choose(rank(draw_from_fleet(), request), count);
  }

  protocol::Place::Reply reply;
  for (const Recorder* recorder : chosen) {
    if (static_cast<size_t>(reply.recorders_size()) < streaming) {
      recent_[recorder->id].push_back(
          {host_.loop.now(), SessionId(request.session()), map_of(request)});
      count_stream(map_of(request));
    }
    *reply.add_recorders() = recorder->info;
  }
  protocol::add_last_resorts(*reply.mutable_recorders(), full_recorders(), request,
                             index_.copies());
  reply.set_all_zones(index_.fleet().knows_all_zones(index_.copies()));
  for (const auto& [zone, recorders] : index_.fleet().known_zones()) {
    if (!zone.empty()) reply.add_zones(zone);
  }
  return reply;
}

protocol::Place::Reply Placement::find(const protocol::Place& request) const {
  protocol::Place::Reply reply;
  for (const Bytes& id : request.sought() | std::views::take(kMostPlaced)) {
    if (const Recorder* recorder = index_.fleet().find(RecorderId(id)))
      *reply.add_recorders() = recorder->info;
  }
  return reply;
}

std::vector<const protocol::RecorderInfo*> Placement::full_recorders() const {
  std::vector<const protocol::RecorderInfo*> full;
  const Fleet& fleet = index_.fleet();
  if (fleet.ring().size() + fleet.silent() == fleet.all().size()) return full;
  for (const auto& [id, recorder] : fleet.all()) {
    if (recorder.up() && !recorder.draining && !recorder.usable()) full.push_back(&recorder.info);
  }
  return full;
}

bool Placement::wants_spares(const protocol::Place& request) const {
  return index_.sessions().find(SessionId(request.session())) != nullptr;
}

void Placement::take_census() {
  const os::Time now = host_.loop.now();
  next_census_ = now + 1s;
  zones_.clear();
  streams_by_map_.clear();
  streams_ = 0;
  for (const Recorder* recorder : index_.fleet().ring()) {
    Zone& zone = zones_[recorder->info.zone()];
    (recorder->share_used() < kNearlyFull ? zone.with_room : zone.full).push_back(recorder->id);
    for (const auto& [session, stream] : recorder->streams) count_stream(stream.map);
  }
  for (auto& [id, choices] : recent_) {
    const Recorder* recorder = index_.fleet().find(id);
    std::erase_if(choices, [&](const Recent& choice) {
      return now - choice.when >= kStreamIdle || recorder == nullptr ||
             recorder->streams.contains(choice.session);
    });
    for (const Recent& choice : choices) count_stream(choice.map);
  }
  std::erase_if(recent_, [](const auto& entry) { return entry.second.empty(); });
}

void Placement::count_stream(size_t map) {
  ++streams_by_map_[map];
  ++streams_;
}

double Placement::average_load() const {
  return static_cast<double>(streams_) / index_.fleet().ring().size();
}

std::vector<const Recorder*> Placement::draw_from_list(const protocol::Place& request) {
  const std::vector<const Recorder*>& ring = index_.fleet().ring();
  if (ring.empty()) return {};
  const double filled =
      streams_by_map_[map_of(request)] / std::max(average_load(), kHandicapStreams);
  const size_t runs = kLeastRuns + (request.count() + kListSlack * filled) / kRunLength;
  const bool everywhere = kListSlack * filled > ring.size();
  std::vector<const Recorder*> drawn;
  for (size_t compared = 0; compared < std::min(runs, kRunsCompared); ++compared) {
    const size_t run = runs <= kRunsCompared ? compared : host_.random.below(runs);
    const size_t start = everywhere ? host_.random.below(ring.size())
                                    : index_.fleet().position(start_of_run(request.map(), run));
    for (size_t i = 0; i < kRunLength; ++i) drawn.push_back(ring[(start + i) % ring.size()]);
  }
  return drawn;
}

// In a large fleet, a few of each zone that have room and a few that do not.
std::vector<const Recorder*> Placement::draw_from_fleet() {
  if (index_.fleet().ring().size() <= kSmallFleet) return index_.fleet().ring();
  std::vector<const Recorder*> drawn;
  const auto draw_from = [&](const std::vector<RecorderId>& ids) {
    const size_t start = host_.random.below(ids.size() + 1);
    for (size_t i = 0; i < std::min(ids.size(), kDrawnFromZone); ++i) {
      const Recorder* recorder = index_.fleet().find(ids[(start + i) % ids.size()]);
      if (recorder != nullptr && recorder->usable()) drawn.push_back(recorder);
    }
  };
  for (const auto& [name, zone] : zones_) {
    draw_from(zone.with_room);
    draw_from(zone.full);
  }
  return drawn;
}

double Placement::cost_of(const Recorder& recorder, size_t map, bool as_spare) const {
  double streams = recorder.streams.size();
  bool has_map = std::ranges::count(std::views::values(recorder.streams), map, &Stream::map) > 0;
  if (const auto recent = recent_.find(recorder.id); recent != recent_.end()) {
    streams += recent->second.size();
    has_map = has_map || std::ranges::count(recent->second, map, &Recent::map) > 0;
  }
  const double handicap = kHandicap * average_load() + kHandicapStreams;
  // Spares are named long before they are needed, and then by many rooms at once. They would all
  // send their bases to whichever recorder was least loaded.
  if (as_spare)
    streams = std::max(streams, average_load() + handicap) + host_.random.below(kSpareScatter);
  // Squared, a share weighs little until it is well on its way to being full.
  const double used = recorder.share_used();
  return streams + 3 * handicap * used * used + (has_map ? 0 : handicap);
}

std::vector<Placement::Candidate> Placement::rank(const std::vector<const Recorder*>& recorders,
                                                  const protocol::Place& request) const {
  const size_t map = map_of(request);
  const bool as_spare = wants_spares(request);
  std::vector<Candidate> candidates;
  for (const Recorder* recorder : recorders) {
    if (protocol::avoids(request, recorder->info)) continue;
    candidates.push_back({recorder, recorder->share_used() >= kNearlyFull,
                          recorder->info.machine() == request.machine(), recorder->usage.has_disk(),
                          cost_of(*recorder, map, as_spare)});
  }
  std::ranges::sort(candidates, {}, &Candidate::order);
  return candidates;
}

std::vector<const Recorder*> Placement::choose(const std::vector<Candidate>& candidates,
                                               size_t count) const {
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
