#include "uplink/recorder_pool.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "protocol/spares.hpp"
#include "uplink/machine_cache.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using Placement = protocol::Place::Reply;

constexpr std::string_view kSpoolKey = "recorders";
// Enough to remember three replacements of every copy, whose recorders have the older history.
constexpr size_t kMaxUsed = 12;
constexpr size_t kMaxSpares = 24;
constexpr os::Duration kPlacementWait = 1s;
// When a fleet's rooms start together, the gateways take seconds. To ask the others as well would
// treble their work, and a room that does without a placement sends its map to recorders that lack
// it.
constexpr os::Duration kUnhurriedPatience = 3s;
constexpr os::Duration kUnhurriedPlacementWait = 5s;
constexpr int kPatiencesForGateways = 8;
// A recorder answers in a few tens of milliseconds, or ten times that while all rooms start.
constexpr os::Duration kSeedPatience = 400ms;
// If no press waits, at most one more is asked in that time.
constexpr os::Duration kSeedsTime = 3s;
constexpr os::Duration kUnhurriedSeedPatience = 1500ms;
// Spares are renewed at this pace on average, so that a failover seldom picks a dead one.
constexpr os::Duration kRefreshInterval = 60s;
// A room that knows too few recorders is not being recorded, so it soon asks again.
constexpr os::Duration kFirstRetry = 300ms;
constexpr os::Duration kLongestRetry = kRefreshInterval / 3;
constexpr os::Duration kTroubleMemory = 30s;
constexpr os::Duration kShunningTime = 10min;
// Well within the time after which an idle connection is closed.
constexpr os::Duration kWarmInterval = 20s;
// How long this machine remembers zones that no server has vouched for. Servers that are too old to
// do so can never take one off the list.
constexpr os::Duration kZoneMemory = 1h;

Placement decode(const Bytes& bytes) {
  Placement placement;
  return placement.ParseFromString(bytes) ? placement : Placement();
}

std::vector<RecorderInfo> recorders_of(const Placement& placement) {
  return {placement.recorders().begin(), placement.recorders().end()};
}

// One machine may record to several clusters.
std::string cache_name(const UplinkOptions& options) {
  const ObjectId cluster = format::object_id(fmt::format("{}", fmt::join(options.gateways, ",")));
  return "recorders-" + cluster.hex().substr(0, 16);
}

bool may_replace(const Placement& cached, const Placement& placed) {
  if (placed.all_zones() || placed.zones_size() > cached.zones_size()) return true;
  return placed.zones_size() == cached.zones_size() && !cached.all_zones();
}

// `first`, then those of `rest` that are not in it, up to `limit` in all.
std::vector<RecorderInfo> merged(std::vector<RecorderInfo> first,
                                 const std::vector<RecorderInfo>& rest, size_t limit) {
  for (const RecorderInfo& recorder : rest) {
    if (!lists(first, recorder.address())) first.push_back(recorder);
  }
  first.resize(std::min(first.size(), limit));
  return first;
}

}  // namespace

bool lists(const std::vector<RecorderInfo>& recorders, const os::Address& address) {
  return std::ranges::find(recorders, address, &RecorderInfo::address) != recorders.end();
}

RecorderPool::RecorderPool(LiveSession& session)
    : session_(session), changed_(session.loop()), tasks_(session.loop()) {
  if (const std::optional<Bytes> saved = session_.spool.get(kSpoolKey)) {
    used_ = recorders_of(decode(*saved));
    learn(decode(*saved));
  }
  const Placement recent = cached_for_zones();
  zones_.names.insert(recent.zones().begin(), recent.zones().end());
  if (!session_.options.gateways.empty()) {
    gateways_.emplace(session_.host, session_.options.gateways);
    tasks_.spawn(keep_fresh());
  }
  tasks_.spawn(fall_back());
  tasks_.spawn(keep_spare_warm());
}

os::Task<> RecorderPool::keep_fresh() {
  for (protocol::Backoff backoff(kFirstRetry, kLongestRetry);;) {
    const Placement placed = co_await ask(std::vector<RecorderInfo>(), Haste::kNone, Use::kStream);
    hurry();
    const bool enough = std::cmp_greater_equal(placed.recorders_size(), session_.options.copies);
    if (enough && may_replace(cached_for_zones(), placed))
      write_cached(session_, cache_name(session_.options), placed.SerializeAsString());
    if (enough) backoff.reset();
    const os::Duration pause =
        enough ? kRefreshInterval / 2 + session_.host.random.up_to(kRefreshInterval)
               : backoff.next(session_.host.random);
    co_await os::sleep(session_.loop(), enough ? session_.host.budget.paced(pause) : pause);
    if (!enough) co_await session_.host.budget.wait_to_retry();
  }
}

os::Task<Placement> RecorderPool::ask_recorders(std::vector<os::Address> recorders,
                                                const protocol::Place& request, Haste haste) {
  const bool is_refresh = haste == Haste::kNone && (request.spares() || request.for_move());
  protocol::Gateways any(session_.host, std::move(recorders),
                         is_refresh ? protocol::Hedging::kNever : protocol::Hedging::kIfSlow);
  co_return co_await any.call(request, kSeedsTime,
                              haste == Haste::kNone ? kUnhurriedSeedPatience : kSeedPatience);
}

// Gateways are asked only if no recorder is known, or none of those can say.
os::Task<Placement> RecorderPool::ask(std::vector<RecorderInfo> known, Haste haste, Use use) {
  protocol::Place request = protocol::place_request(session_.info, known);
  request.set_for_stream(use != Use::kHold);
  request.set_spares(!used_.empty() && use != Use::kMove);
  request.set_for_move(use == Use::kMove);
  os::Outcome<Placement> placed = Error(Cause::kUnavailable, "no recorder is known");
  const std::vector<os::Address> seeds = this->seeds();
  if (!seeds.empty()) placed = co_await os::attempt(ask_recorders(seeds, request, haste));
  if (!placed && gateways_) {
    const os::Duration patience =
        haste == Haste::kNone ? kUnhurriedPatience : protocol::Gateways::kPatience;
    placed =
        co_await os::attempt(gateways_->call(request, kPatiencesForGateways * patience, patience));
    // A gateway draws them by chance. They know better who has the map.
    if (placed && seeds.empty() && haste == Haste::kNone) {
      std::vector<os::Address> named;
      for (const RecorderInfo& recorder : placed->recorders()) named.push_back(recorder.address());
      auto better = co_await os::attempt(ask_recorders(named, request, haste));
      if (better && better->recorders_size() >= placed->recorders_size()) {
        zones_.learn(*placed);
        placed = std::move(better);
      }
    }
  }
  denial_.reset();
  was_answered_ = was_answered_ || placed || placed.error().cause() == Cause::kDenied;
  if (placed) {
    if (!gateways_) placed->clear_recorders();  // It keeps to those that its settings name.
    learn(*placed);
    co_return *placed;
  }
  if (placed.error().cause() == Cause::kDenied) denial_ = placed.error();
  if (used_.empty()) log::warning("no placement", "error", placed.error().what());
  co_return Placement();
}

// Those that have the stream if there are any, since their connections are open. Otherwise every
// one that is known, since a spare may be the last that is alive.
std::vector<os::Address> RecorderPool::seeds() const {
  std::vector<os::Address> seeds;
  for (const RecorderInfo& recorder : used_) {
    if (seeds.size() < session_.options.copies && !in_trouble(recorder.address()))
      seeds.push_back(recorder.address());
  }
  if (!seeds.empty()) return seeds;
  seeds = session_.options.recorders;
  const std::vector<RecorderInfo> remembered = recorders_of(cached(os::Duration::max()));
  for (const RecorderInfo& recorder : merged(remembered, all(), SIZE_MAX)) {
    if (std::ranges::count(seeds, recorder.address()) == 0) seeds.push_back(recorder.address());
  }
  return seeds;
}

void RecorderPool::hurry() {
  if (!std::exchange(hurried_, true)) changed_.notify();
}

os::Task<> RecorderPool::fall_back() {
  if (gateways_) {
    const os::Time deadline = session_.now() + kUnhurriedPlacementWait;
    co_await os::sleep(session_.loop(), kPlacementWait);
    while (!hurried_ && session_.now() < deadline) co_await changed_.wait_until(deadline);
  }
  std::vector<RecorderInfo> listed(session_.options.recorders.size());
  for (size_t i = 0; i < listed.size(); ++i) listed[i].set_address(session_.options.recorders[i]);
  for (std::vector<RecorderInfo> recorders : {recorders_of(cached(os::Duration::max())), listed}) {
    // Rooms that read one list must not all pick its first entries.
    std::ranges::shuffle(recorders, session_.host.random);
    spares_ = merged(spares_, recorders, kMaxSpares);
  }
  ready_ = true;
  changed_.notify();
}

// The first packets to an idle peer can be slow, and a failover has no time for a handshake. It
// needs both connections.
os::Task<> RecorderPool::keep_spare_warm() {
  for (bool is_bulk = false;; is_bulk = !is_bulk) {
    const os::Duration pause = kWarmInterval / 2 + session_.host.random.up_to(kWarmInterval / 2);
    co_await os::sleep(session_.loop(), session_.host.budget.paced(pause));
    const std::vector<RecorderInfo> recorders = healthy();
    if (recorders.size() <= session_.options.copies) continue;
    const os::Address spare = recorders[session_.options.copies].address();
    const os::Lane lane = is_bulk ? os::Lane::kBulk : os::Lane::kUrgent;
    if (!co_await protocol::ping(session_.host, spare, 2s, lane)) note_trouble(spare);
    // The next in line may have more room.
    if (protocol::is_loaded(session_.host.detector, spare))
      std::ranges::stable_partition(
          spares_, [&](const RecorderInfo& other) { return other.address() != spare; });
  }
}

void RecorderPool::learn(const Placement& placement) {
  zones_.learn(placement);
  if (placement.recorders().empty()) return;
  spares_ = merged(recorders_of(placement), spares_, kMaxSpares);
  ready_ = true;
  changed_.notify();
}

std::vector<RecorderInfo> RecorderPool::all() const {
  return merged(used_, spares_, kMaxUsed + kMaxSpares);
}

std::vector<RecorderInfo> RecorderPool::healthy() const {
  std::vector<RecorderInfo> recorders = all();
  std::erase_if(recorders, [&](const RecorderInfo& info) { return in_trouble(info.address()); });
  return recorders;
}

os::Task<Placement> RecorderPool::more(std::vector<RecorderInfo> known) {
  return more_for(Use::kStream, std::move(known));
}

os::Task<std::vector<RecorderInfo>> RecorderPool::least_loaded(std::vector<RecorderInfo> in_use) {
  std::vector<RecorderInfo> others;
  if (gateways_) others = recorders_of(co_await ask(std::move(in_use), Haste::kNone, Use::kMove));
  std::erase_if(others, [&](const RecorderInfo& other) { return in_trouble(other.address()); });
  co_return others;
}

os::Task<Placement> RecorderPool::more_for(Use use, std::vector<RecorderInfo> known) {
  Placement others;
  for (const RecorderInfo& recorder : all()) {
    if (!lists(known, recorder.address())) *others.add_recorders() = recorder;
  }
  // With no gateway it asks only to learn how many zones a mark needs.
  const bool has_question = gateways_ || (session_.options.copies > 1 && !zones_.whole);
  if (!others.recorders().empty() || !has_question) co_return others;
  co_return co_await ask(std::move(known), Haste::kWaitedFor, use);
}

os::Task<Placement> RecorderPool::more_for_hold(std::vector<RecorderInfo> known) {
  Placement others = co_await more_for(Use::kHold, std::move(known));
  if (others.recorders().empty() && denial_) throw Error(*denial_);
  co_return others;
}

void RecorderPool::prefer(const RecorderInfo& recorder) {
  troubled_until_.erase(recorder.address());
  if (!recorder.zone().empty() && !zones_.names.empty()) zones_.names.insert(recorder.zone());
  const auto place = std::ranges::find(used_, recorder.address(), &RecorderInfo::address);
  if (place != used_.end() && place - used_.begin() < session_.options.copies) return;
  used_ = merged({recorder}, used_, kMaxUsed);
  save();
}

void RecorderPool::note_trouble(const os::Address& address) {
  std::erase_if(troubled_until_, [&](const auto& old) { return old.second <= session_.now(); });
  os::Time& until = troubled_until_[address];
  until = std::max(until, session_.now() + kTroubleMemory);
}

void RecorderPool::shun(const os::Address& address) {
  note_trouble(address);
  troubled_until_[address] = session_.now() + kShunningTime;
}

bool RecorderPool::in_trouble(const os::Address& address) const {
  const auto found = troubled_until_.find(address);
  return found != troubled_until_.end() && session_.now() < found->second;
}

std::vector<os::Address> RecorderPool::used() const {
  std::vector<os::Address> addresses;
  addresses.reserve(used_.size());
  for (const RecorderInfo& recorder : used_) addresses.push_back(recorder.address());
  return addresses;
}

os::Task<> RecorderPool::follow_moves() {
  protocol::Place request = protocol::place_request(session_.info, {});
  request.set_spares(true);
  for (const RecorderInfo& recorder : used_) {
    if (!recorder.id().empty()) request.add_sought(recorder.id());
  }
  if (!gateways_ || request.sought().empty()) co_return;
  os::Outcome<Placement> found =
      co_await os::attempt(gateways_->call(request, kSeedsTime, kPlacementWait));
  if (!found) co_return;
  for (const RecorderInfo& recorder : found->recorders()) {
    const auto known = std::ranges::find(used_, recorder.id(), &RecorderInfo::id);
    if (known == used_.end() || lists(used_, recorder.address())) continue;
    *known = recorder;
    save();
  }
}

Placement RecorderPool::cached(os::Duration max_age) const {
  return decode(read_cached(session_, cache_name(session_.options), max_age));
}

// A server that has lost its cache may not know of a zone that is down, so a list of several stands
// until one that knows them all gives another.
Placement RecorderPool::cached_for_zones() const {
  const Placement any = cached(os::Duration::max());
  return any.all_zones() && any.zones_size() > 1 ? any : cached(kZoneMemory);
}

void RecorderPool::save() const {
  Placement saved;
  saved.mutable_recorders()->Add(used_.begin(), used_.end());
  for (const std::string& zone : zones_.names) saved.add_zones(zone);
  session_.spool.put(kSpoolKey, saved.SerializeAsString());
}

}  // namespace tickrec::uplink
