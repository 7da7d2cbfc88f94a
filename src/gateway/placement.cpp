#include "gateway/placement.hpp"

#include <algorithm>
#include <ranges>

#include "protocol/recorder_choice.hpp"

namespace tickrec::gateway {
namespace {

constexpr size_t kMostSought = 64;
constexpr size_t kDrawnOfEachKind = 32;

protocol::Place::Reply find(const Fleet& fleet, const protocol::Place& request) {
  protocol::Place::Reply reply;
  for (const Bytes& id : request.sought() | std::views::take(kMostSought)) {
    if (const Recorder* recorder = fleet.find(RecorderId(id)))
      *reply.add_recorders() = recorder->info;
  }
  return reply;
}

// From each zone, some that have room and some that do not.
std::vector<protocol::RecorderOffer> draw(const Fleet& fleet, const protocol::Place& request,
                                          os::Random& random) {
  std::vector<protocol::RecorderOffer> offers;
  std::map<std::pair<std::string_view, bool>, size_t> drawn;
  const size_t count = fleet.ring().size();
  for (size_t turn = 0, start = random.below(count + 1); turn < count; ++turn) {
    const Recorder& recorder = *fleet.ring()[(start + turn) % count];
    const protocol::RecorderOffer offer{.recorder = &recorder.info,
                                        .share_used = recorder.share_used(),
                                        .streams = static_cast<unsigned>(recorder.streams.size()),
                                        .has_slow_disk = recorder.usage.has_disk()};
    size_t& of_its_kind = drawn[{recorder.info.zone(), offer.is_full()}];
    if (of_its_kind == kDrawnOfEachKind || protocol::avoids(request, recorder.info)) continue;
    ++of_its_kind;
    offers.push_back(offer);
  }
  return offers;
}

std::vector<const protocol::RecorderInfo*> with_full_disks(const Fleet& fleet) {
  std::vector<const protocol::RecorderInfo*> full;
  if (fleet.ring().size() + fleet.silent() == fleet.all().size()) return full;
  for (const auto& [id, recorder] : fleet.all()) {
    if (recorder.up() && !recorder.draining && !recorder.usable()) full.push_back(&recorder.info);
  }
  return full;
}

}  // namespace

protocol::Place::Reply name_recorders(const Index& index, protocol::Place request,
                                      os::Random& random) {
  const Fleet& fleet = index.fleet();
  // A gateway that is cut off from the recorders leaves the answer to another.
  if (fleet.silent() == fleet.all().size()) fail(Cause::kUnavailable, "no recorder can be heard");
  if (!request.sought().empty()) return find(fleet, request);

  request.set_spares(
      true);  // Its loads are seconds old, so they only keep callers off the busiest.
  request.set_map(request.session());
  protocol::Place::Reply reply;
  for (const protocol::RecorderOffer& chosen :
       protocol::choose_recorders(draw(fleet, request, random), request, index.copies(), random))
    *reply.add_recorders() = *chosen.recorder;
  protocol::add_last_resorts(*reply.mutable_recorders(), with_full_disks(fleet), request,
                             index.copies());
  reply.set_all_zones(fleet.knows_all_zones(index.copies()));
  for (const auto& [zone, recorders] : fleet.known_zones()) {
    if (!zone.empty()) reply.add_zones(zone);
  }
  return reply;
}

}  // namespace tickrec::gateway
