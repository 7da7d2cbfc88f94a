#include "recorder/directory/placer.hpp"

#include <algorithm>
#include <bit>
#include <ranges>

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
constexpr std::chrono::milliseconds kTimeForPlace = 500ms;
// Well within the time that a room waits. When hops time out, more of them would only add to that.
constexpr os::Duration kTimeForAll = 900ms;
// A load this fresh is used again. Others place rooms there too, so an older one makes hot spots.
constexpr os::Duration kLoadLife = 20ms;
// For spares, which nobody is sent to yet, and for what is usual.
constexpr os::Duration kRoughLoadLife = 5s;
constexpr size_t kSampledLinks = 4;
constexpr os::Duration kSampleLife = 1s;
constexpr os::Duration kLoadTimeout = 1s;
constexpr os::Duration kLoadPatience = 200ms;
// By then a room that was sent to a recorder shows in its load, or has gone elsewhere.
constexpr os::Duration kArrivalTime = 5s;
// A recorder is busy with this many streams, or a quarter more than is usual. The floor keeps a map
// together while the rest of the fleet is idle, or has only just been filled.
constexpr double kBusyStreams = 18;
constexpr double kBusyFactor = 1.25;
// In a small fleet, whose loads are all known. No room should be put where it would want to leave.
constexpr double kSmallBusyFactor = 1.1;
// The recorders before it place rooms there too, and this one cannot see those on their way. It
// takes them to be twice its own, or a burst would carry the recorder well past busy.
constexpr double kOtherPlacers = 2;
// The first recorders of a new cluster may all be in one zone. A room that is told of one zone has
// its marks acknowledged there.
constexpr os::Duration kWaitForZones = 6s;
// A hold that has used up more than one placement may be in a fleet in which few have room. Places
// on the ring can miss those, so everybody is asked, but not often. A stream that has used up as
// many was probably cut off, and hundreds of those come back together (rule 39).
constexpr int kTriedBeforeSurvey = 12;
constexpr std::chrono::milliseconds kSurveyTime = 500ms;
constexpr os::Duration kSurveyLife = 3s;

auto worth(const PlaceNear::Reply& of) {
  return std::tuple(of.good(), of.with_room(), of.recorders_size(), of.all_heard());
}

}  // namespace

void Placer::require_roster() const {
  const bool awaits_zone =
      roster_.zones().size() == 1 && host_.loop.now() < started_ + kWaitForZones;
  if (roster_.size() < copies_ || awaits_zone)
    fail(Cause::kUnavailable, "this recorder does not know the others yet");
}

os::Task<Place::Reply> Placer::place(Place request) {
  require_roster();
  // As if it had a map of its own. A lost recorder's marks are then on many others, which can all
  // send at once.
  if (own_load_().is_large()) request.set_map(to_hex(request.session()));
  const os::Time deadline = host_.loop.now() + kTimeForAll;
  const unsigned places = overlay_.is_small()
                              ? 2
                              : std::bit_width(roster_.estimated_size() / kNearbyMachines) +
                                    kExtraPlaces + kSteadyPlaces;
  PlaceNear::Reply best;
  if (!overlay_.is_small() && !request.for_stream() && request.avoid_size() >= kTriedBeforeSurvey) {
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
    if (worth(reply) > worth(best)) best = std::move(reply);
  }
  // Every room of the map would get the same busy answer, and nobody would count them there.
  if (!best.good() && !overlay_.is_small()) {
    PlaceNear::Reply afar = co_await place_among(draw_afar(request), request, true);
    if (worth(afar) >= worth(best)) best = std::move(afar);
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

// The first of `members`, with the same number of machines from each zone. Every room needs each
// zone, so one that was alone in its zone for a stretch of the ring would get all the rooms of that
// stretch. Those that have said that they take nothing are asked too, but do not count.
std::vector<os::Address> Placer::first_few(const std::vector<const protocol::Member*>& members,
                                           const Place& request) const {
  const size_t zones = std::max<size_t>(roster_.zones().size(), 1);
  const size_t from_each_zone = (kNearbyMachines + zones - 1) / zones;
  std::vector<os::Address> addresses;
  std::map<std::string_view, std::set<std::string_view>> machines;  // By zone.
  for (const protocol::Member* member : members) {
    const protocol::RecorderInfo& recorder = member->recorder();
    if (protocol::avoids(request, recorder)) continue;
    const bool has_enough = machines[recorder.zone()].size() >= from_each_zone ||
                            addresses.size() >= 2 * kNearbyMachines;
    if (has_enough && !overlay_.is_small()) continue;
    addresses.push_back(recorder.address());
    if (!member->draining()) machines[recorder.zone()].insert(recorder.machine());
  }
  return addresses;
}

std::vector<os::Address> Placer::nearby(const Place& request) const {
  std::vector<const protocol::Member*> members;
  for (const auto& [distance, member] : roster_.ring()) members.push_back(&member);
  return first_few(members, request);
}

// From all over the ring. Links come first, since their connections are open.
std::vector<os::Address> Placer::draw_afar(const Place& request) {
  std::vector<const protocol::Member*> members;
  for (const auto& [distance, member] : roster_.ring()) {
    if (!member.draining() && !overlay_.is_silent(member.recorder().address()))
      members.push_back(&member);
  }
  std::ranges::shuffle(members, host_.random);
  std::ranges::stable_partition(members, [&](const protocol::Member* member) {
    return overlay_.links().contains(roster_.distance_to(member->recorder().address()));
  });
  return first_few(members, request);
}

double Placer::usual_streams() {
  double streams = 0;
  unsigned heard = 0;
  for (const auto& [distance, link] : overlay_.links()) {
    if (link.silent || !link.streams || roster_.ring().at(distance).draining()) continue;
    streams += *link.streams;
    ++heard;
  }
  return streams / std::max(heard, 1U);
}

// The farthest links, since a crowd here is likely to be at the nearest too.
os::Task<double> Placer::sample_usual_streams() {
  std::vector<os::Address> sample;
  for (const auto& [distance, link] : overlay_.links() | std::views::reverse) {
    if (sample.size() < kSampledLinks && !link.silent && !roster_.ring().at(distance).draining())
      sample.push_back(link.address);
  }
  co_await learn_loads(sample, kSampleLife);
  double streams = 0;
  unsigned heard = 0;
  for (const os::Address& address : sample) {
    const std::optional<Load>& load = nearby_[address].load;
    if (!load || load->closed()) continue;
    streams += load->streams_size();
    ++heard;
  }
  co_return heard > 0 ? streams / heard : usual_streams();
}

os::Task<> Placer::learn_loads(std::vector<os::Address> addresses, os::Duration life) {
  const os::Time now = host_.loop.now();
  std::erase_if(nearby_,
                [&](const auto& entry) { return entry.second.asked < now - 2 * kArrivalTime; });
  for (const os::Address& address : addresses) {
    Nearby& other = nearby_[address];
    if (other.asking || other.asked > now - life) continue;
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
  co_return co_await place_among(nearby(request.place()), request.place(), request.however_busy());
}

os::Task<PlaceNear::Reply> Placer::place_among(std::vector<os::Address> addresses,
                                               const Place& room, bool however_busy) {
  const bool is_urgent = !room.spares() || !room.avoid().empty() || overlay_.is_small();
  co_await learn_loads(addresses, is_urgent ? kLoadLife : kRoughLoadLife);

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

  if (!however_busy) {
    const double busy = std::max(kBusyStreams, kBusyFactor * usual_streams());
    for (protocol::RecorderOffer& offer : offers) {
      const size_t on_their_way = nearby_[offer.recorder->address()].sent.size();
      offer.busy = offer.streams + kOtherPlacers * on_their_way >= busy;
    }
  } else if (overlay_.is_small()) {
    double average = 0;
    for (const auto& offer : offers) average += offer.streams / static_cast<double>(offers.size());
    for (protocol::RecorderOffer& offer : offers)
      offer.busy = offer.streams >= std::max(kBusyStreams, kSmallBusyFactor * average);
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
  for (size_t i = 0; reply.good() && !room.spares() && !room.for_move() && i < copies_; ++i)
    nearby_[chosen[i].recorder->address()].sent[key_of(room.session())] = {map, now};
  co_return reply;
}

}  // namespace tickrec::recorder
