#include "recorder/directory/placer.hpp"

#include <algorithm>
#include <bit>

#include "protocol/findings.hpp"
#include "protocol/recorder_choice.hpp"
#include "protocol/spread.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::Place;
using protocol::PlaceNear;

// This recorder and its links to those that follow it.
constexpr size_t kNearbyMachines = Roster::kFan;
// All rooms of a map try its first few places in the same order, which keeps them together. After
// those, each is drawn from twice as many as the last, so a few more tries reach the whole ring.
constexpr unsigned kSteadyPlaces = 4;
// Beyond the places that it takes to reach the whole ring, in case those were unlucky. The last
// takes a room however busy it is, so it must seldom be reached.
constexpr unsigned kExtraPlaces = 9;
constexpr std::chrono::milliseconds kTimeForPlace = 1s;
constexpr os::Duration kTimeForAll = 3s;
// A load this fresh is used again. Others place rooms there too, so an older one makes hot spots.
constexpr os::Duration kLoadLife = 20ms;
constexpr os::Duration kLoadTimeout = 1s;
constexpr os::Duration kLoadPatience = 200ms;
// By then a room that was sent to a recorder shows in its load, or has gone elsewhere.
constexpr os::Duration kArrivalTime = 5s;
// A recorder is busy with this many streams, or a quarter more than is usual. The floor keeps a map
// together while the rest of the fleet is idle, or has only just been filled.
constexpr double kBusyStreams = 18;
constexpr double kBusyFactor = 1.25;
// The recorders before it place rooms there too, and this one cannot see those on their way. It
// takes them to be twice its own, or a burst would carry the recorder well past busy.
constexpr double kOtherPlacers = 2;
// The first recorders of a new cluster may all be in one zone. A room that is told of one zone has
// its marks acknowledged there.
constexpr os::Duration kWaitForZones = 6s;
// A caller that has used up more than one placement may be in a fleet in which few have room.
// Places on the ring can miss those, so everybody is asked, but not often.
constexpr int kTriedBeforeSurvey = 12;
constexpr std::chrono::milliseconds kSurveyTime = 500ms;
constexpr os::Duration kSurveyLife = 3s;

}  // namespace

void Placer::require_roster() const {
  const bool awaits_zone =
      roster_.zones().size() == 1 && host_.loop.now() < started_ + kWaitForZones;
  if (roster_.size() < copies_ || awaits_zone)
    fail(Cause::kUnavailable, "this recorder does not know the others yet");
}

os::Task<Place::Reply> Placer::place(Place request) {
  require_roster();
  const os::Time deadline = host_.loop.now() + kTimeForAll;
  const unsigned places = overlay_.is_small()
                              ? 2
                              : std::bit_width(roster_.estimated_size() / kNearbyMachines) +
                                    kExtraPlaces + kSteadyPlaces;
  PlaceNear::Reply best;
  if (!overlay_.is_small() && request.avoid_size() >= kTriedBeforeSurvey) {
    const std::vector<protocol::RecorderInfo> roomiest = co_await find_roomiest(request);
    best.mutable_recorders()->Add(roomiest.begin(), roomiest.end());
    best.set_good(!roomiest.empty());
  }
  for (unsigned tried = 0; tried < places && !best.good() && host_.loop.now() < deadline; ++tried) {
    const uint64_t choices = uint64_t{1} << (std::max(tried, kSteadyPlaces) - kSteadyPlaces);
    const uint64_t number = std::min(tried, kSteadyPlaces) + choices + host_.random.below(choices);
    PlaceNear near;
    near.mutable_route()->set_key(key_of(fmt::format("{} {}", number, request.map())));
    near.mutable_route()->set_time_ms(kTimeForPlace.count());
    *near.mutable_place() = request;
    near.set_however_busy(overlay_.is_small() || tried + 1 == places);
    PlaceNear::Reply reply = co_await place_near(std::move(near));
    const auto worth = [](const PlaceNear::Reply& of) {
      return std::tuple(of.good(), of.with_room(), of.recorders_size(), of.all_heard());
    };
    if (worth(reply) > worth(best)) best = std::move(reply);
  }
  // A recorder that is cut off leaves the answer to another.
  const size_t needed = request.avoid().empty() ? copies_ : 1;
  if (std::cmp_less(best.recorders_size(), needed) && !best.all_heard())
    fail(Cause::kUnavailable, "this recorder hears too few of the others");

  Place::Reply reply;
  *reply.mutable_recorders() = std::move(*best.mutable_recorders());
  for (const std::string& zone : roster_.zones()) reply.add_zones(zone);
  reply.set_all_zones(overlay_.knows_all_zones(copies_));
  co_return reply;
}

os::Task<std::vector<protocol::RecorderInfo>> Placer::find_roomiest(Place request) {
  if (room_surveyed_ < host_.loop.now() - kSurveyLife) {
    room_surveyed_ = os::kNever;
    tasks_.spawn(survey_room());
  }
  while (room_surveyed_ == os::kNever) co_await heard_.wait();
  // The roomiest of each zone come first.
  std::vector<protocol::RecorderInfo> chosen;
  protocol::Spread spread;
  for (const bool only_new_zones : {true, false}) {
    for (const Load& load : room_.roomiest()) {
      const protocol::RecorderInfo& recorder = load.recorder();
      if (chosen.size() >= std::max(request.count(), 1U) || is_stranger_(load) ||
          protocol::avoids(request, recorder) || spread.has_machine(recorder) ||
          (only_new_zones && spread.has_zone(recorder)))
        continue;
      chosen.push_back(recorder);
      spread.add(recorder);
    }
  }
  co_return chosen;
}

os::Task<> Placer::survey_room() {
  protocol::Subject subject = protocol::subject_of(MarkId().hex(), protocol::Subject::MARK);
  subject.set_wants_room(true);
  auto found = co_await os::attempt(surveyor_.survey(std::move(subject), kSurveyTime));
  room_ = found ? std::move(*found) : protocol::Findings();
  room_surveyed_ = host_.loop.now();
  heard_.notify();
}

os::Task<PlaceNear::Reply> Placer::place_near(PlaceNear request) {
  return overlay_.route<PlaceNear>(std::move(request), std::bind_front(&Placer::place_here, this));
}

// From this recorder on, the same number of machines from each zone. Every room needs each zone, so
// one that was alone in its zone for a stretch of the ring would get all the rooms of that stretch.
std::vector<os::Address> Placer::nearby(const Place& request) const {
  const size_t zones = std::max<size_t>(roster_.zones().size(), 1);
  const size_t from_each_zone = (kNearbyMachines + zones - 1) / zones;
  std::vector<os::Address> addresses;
  std::map<std::string_view, std::set<std::string_view>> machines;  // By zone.
  for (const auto& [distance, member] : roster_.ring()) {
    const protocol::RecorderInfo& recorder = member.recorder();
    if (protocol::avoids(request, recorder)) continue;
    const bool has_enough = machines[recorder.zone()].size() >= from_each_zone ||
                            addresses.size() >= 2 * kNearbyMachines;
    if (has_enough && !overlay_.is_small()) continue;
    addresses.push_back(recorder.address());
    machines[recorder.zone()].insert(recorder.machine());
  }
  return addresses;
}

os::Task<> Placer::learn_loads(std::vector<os::Address> addresses) {
  const os::Time now = host_.loop.now();
  std::erase_if(nearby_,
                [&](const auto& entry) { return entry.second.asked < now - 2 * kArrivalTime; });
  for (const os::Address& address : addresses) {
    Nearby& other = nearby_[address];
    if (other.asking || other.asked > now - kLoadLife) continue;
    other.asking = true;
    other.asked = now;
    tasks_.spawn(ask(address));
  }
  const auto is_awaited = [&](const os::Address& address) {
    return nearby_[address].asking && !overlay_.is_silent(address);
  };
  while (std::ranges::any_of(addresses, is_awaited) && host_.loop.now() < now + kLoadPatience)
    co_await heard_.wait_until(now + kLoadPatience);
}

os::Task<> Placer::ask(os::Address address) {
  std::optional<Load> load;
  if (key_of(address) == roster_.own_key()) {
    load = own_load_();
  } else {
    const protocol::GetLoad question;
    auto reply = co_await os::attempt(protocol::call(host_, address, question, kLoadTimeout));
    if (reply) load = std::move(*reply);
    if (!reply) overlay_.doubt(address);
  }
  nearby_[address].load = std::move(load);
  nearby_[address].asking = false;
  heard_.notify();
}

os::Task<PlaceNear::Reply> Placer::place_here(PlaceNear request) {
  const Place& room = request.place();
  const std::vector<os::Address> addresses = nearby(room);
  co_await learn_loads(addresses);

  const os::Time now = host_.loop.now();
  const uint64_t map = key_of(room.map());
  PlaceNear::Reply reply;
  reply.set_all_heard(true);
  std::vector<protocol::RecorderOffer> offers;
  std::vector<const protocol::RecorderInfo*> full;
  for (const os::Address& address : addresses) {
    Nearby& other = nearby_[address];
    if (!other.load) reply.set_all_heard(false);
    if (other.load && is_stranger_(*other.load)) continue;
    if (other.load && other.load->full()) full.push_back(&other.load->recorder());
    if (!other.load || other.load->closed()) continue;
    protocol::RecorderOffer& offer = offers.emplace_back(protocol::RecorderOffer{
        .recorder = &other.load->recorder(), .share_used = other.load->share_used()});
    offer.has_slow_disk = other.load->slow_disk();
    offer.has_map = std::ranges::count(other.load->recent_maps(), map) > 0;
    std::erase_if(other.sent,
                  [&](const auto& sent) { return sent.second.second < now - kArrivalTime; });
    for (const protocol::GetLoad::Stream& stream : other.load->streams()) {
      other.sent.erase(stream.session());
      offer.add_stream(stream.map() == map);
    }
    for (const auto& [session, sent] : other.sent) offer.add_stream(sent.first == map);
  }

  const double busy = std::max(kBusyStreams, kBusyFactor * overlay_.average_load());
  if (!request.however_busy()) {
    for (protocol::RecorderOffer& offer : offers) {
      const size_t on_their_way = nearby_[offer.recorder->address()].sent.size();
      offer.busy = offer.streams + kOtherPlacers * on_their_way >= busy;
    }
  }
  const std::vector<protocol::RecorderOffer> chosen =
      protocol::choose_recorders(std::move(offers), room, copies_, host_.random);
  std::set<std::string> zones;
  unsigned fit = 0;
  for (const protocol::RecorderOffer& offer : chosen) {
    const bool streams_there = std::cmp_less(reply.recorders_size(), copies_);
    *reply.add_recorders() = *offer.recorder;
    reply.set_with_room(reply.with_room() + (offer.is_full() ? 0 : 1));
    if (!streams_there || offer.is_full() || offer.busy) continue;
    ++fit;
    zones.insert(offer.recorder->zone());
  }
  protocol::add_last_resorts(*reply.mutable_recorders(), full, room, copies_);
  reply.set_good(fit == copies_ &&
                 zones.size() >= std::min<size_t>(copies_, roster_.zones().size()));
  // Nobody would do better, and to ask again would count the room twice.
  if (overlay_.is_small() && chosen.size() >= copies_) reply.set_good(true);
  for (size_t i = 0; reply.good() && !room.spares() && i < copies_; ++i)
    nearby_[chosen[i].recorder->address()].sent[key_of(room.session())] = {map, now};
  co_return reply;
}

}  // namespace tickrec::recorder
