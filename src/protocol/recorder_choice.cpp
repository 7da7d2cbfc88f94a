#include "protocol/recorder_choice.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "protocol/spread.hpp"

namespace tickrec::protocol {
namespace {

constexpr size_t kMostChosen = 64;
// A recorder that lacks the map wins if those that have it are busier by a part of the average
// load, and a few streams.
constexpr double kHandicap = 0.25;
constexpr double kHandicapStreams = 8;
// In streams. Each map has its own order of recorders, so its rooms meet in an idle cluster too.
constexpr double kOrderWeight = 2;
// In streams. Spares are named long before they are needed, and then by many rooms at once. They
// would all send their bases to whichever recorder was least loaded.
constexpr uint64_t kSpareScatter = 4;

// From 0 to 1.
double place_in_order(const std::string& map, const RecorderInfo& recorder) {
  return static_cast<double>(std::hash<std::string>()(map + recorder.address())) / 0x1p64;
}

void rank(std::vector<RecorderOffer>& offers, const Place& room, os::Random& random) {
  double average = 0;
  for (const RecorderOffer& offer : offers) average += offer.streams / double(offers.size());
  const double handicap = kHandicap * average + kHandicapStreams;
  std::map<const RecorderInfo*, double> costs;
  for (const RecorderOffer& offer : offers) {
    double streams = offer.streams;
    if (room.spares())
      streams = std::max(streams, average + handicap) + random.below(kSpareScatter);
    // Squared, a share weighs little until it is well on its way to being full.
    costs[offer.recorder] = streams + 3 * handicap * offer.share_used * offer.share_used +
                            (offer.has_map ? 0 : handicap) +
                            kOrderWeight * place_in_order(room.map(), *offer.recorder);
  }
  std::ranges::stable_sort(offers, {}, [&](const RecorderOffer& offer) {
    // One beside the room would be lost together with the uplink's own copy.
    return std::tuple(offer.is_full(), offer.recorder->machine() == room.machine(),
                      offer.has_slow_disk, offer.busy, costs.at(offer.recorder));
  });
}

}  // namespace

void add_last_resorts(google::protobuf::RepeatedPtrField<RecorderInfo>& placed,
                      const std::vector<const RecorderInfo*>& full, const Place& room,
                      unsigned copies) {
  Spread spread;
  for (const RecorderInfo& recorder : placed) spread.add(recorder);
  for (const RecorderInfo* recorder : full) {
    const bool helps =
        spread.machines() < copies || (spread.zones() < 2 && !spread.has_zone(*recorder));
    if (!helps || spread.has_machine(*recorder) || avoids(room, *recorder)) continue;
    *placed.Add() = *recorder;
    spread.add(*recorder);
  }
}

bool avoids(const Place& room, const RecorderInfo& recorder) {
  return std::ranges::count(room.avoid(), recorder.id()) > 0 &&
         (room.avoid_addresses().empty() ||
          std::ranges::count(room.avoid_addresses(), recorder.address()) > 0);
}

std::vector<RecorderOffer> choose_recorders(std::vector<RecorderOffer> offers, const Place& room,
                                            unsigned copies, os::Random& random) {
  std::erase_if(offers, [&](const RecorderOffer& offer) { return avoids(room, *offer.recorder); });
  rank(offers, room, random);
  std::vector<RecorderOffer> chosen;
  std::set<std::string> zones;
  while (!offers.empty() && chosen.size() < std::clamp<size_t>(room.count(), 1, kMostChosen)) {
    const auto adds_zone = [&](const RecorderOffer& offer) {
      return zones.size() < copies && !zones.contains(offer.recorder->zone());
    };
    const auto best = std::ranges::find_if(offers, adds_zone);
    const RecorderInfo& next =
        *chosen.emplace_back(best == offers.end() ? offers[0] : *best).recorder;
    zones.insert(next.zone());
    std::erase_if(offers, [&](const RecorderOffer& offer) {
      return offer.recorder->machine() == next.machine();
    });
  }
  return chosen;
}

}  // namespace tickrec::protocol
