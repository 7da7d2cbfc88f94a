#include "uplink/recorder_pool.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "protocol/gateway.pb.h"
#include "uplink/machine_cache.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kSpoolKey = "recorders";
constexpr size_t kMaxUsed = 12;
constexpr size_t kMaxSpares = 24;
constexpr os::Duration kPlacementWait = 1s;
constexpr os::Duration kRefreshInterval = 60s;
constexpr os::Duration kTroubleMemory = 30s;
constexpr os::Duration kWarmInterval = 20s;

Bytes encode(const std::vector<RecorderInfo>& recorders) {
  protocol::Place::Reply list;
  list.mutable_recorders()->Add(recorders.begin(), recorders.end());
  return list.SerializeAsString();
}

std::vector<RecorderInfo> decode(const Bytes& bytes) {
  protocol::Place::Reply list;
  if (!list.ParseFromString(bytes)) return {};
  return {list.recorders().begin(), list.recorders().end()};
}

// One machine may record to several clusters.
std::string cache_name(const UplinkOptions& options) {
  const ObjectId cluster = format::object_id(fmt::format("{}", fmt::join(options.gateways, ",")));
  return "recorders-" + cluster.hex().substr(0, 16);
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

RecorderPool::RecorderPool(Session& session)
    : session_(session),
      used_(decode(session.spool.get(kSpoolKey).value_or(""))),
      ready_(!used_.empty()),
      changed_(session.loop()),
      tasks_(session.loop()) {
  if (!session_.options.gateways.empty()) {
    gateways_.emplace(session_.host, session_.options.gateways);
    tasks_.spawn(keep_fresh());
  }
  tasks_.spawn(fall_back());
  tasks_.spawn(keep_spare_warm());
}

os::Task<> RecorderPool::keep_fresh() {
  const protocol::MoreRecorders place = protocol::placed_by(*gateways_, session_.info);
  os::Duration retry = 250ms;
  while (true) {
    auto placed = co_await os::attempt(place(std::vector<RecorderInfo>()));
    if (placed && !placed->empty()) {
      learn(*placed);
      write_cache(*placed);
    }
    if (!placed && !ready_) log::warning("no placement", "error", placed.error().what());
    const bool enough = placed && placed->size() >= session_.options.copies;
    retry = enough ? kRefreshInterval : std::min(2 * retry, kRefreshInterval / 4);
    co_await os::sleep(session_.loop(), retry / 2 + session_.host.random.up_to(retry));
  }
}

os::Task<> RecorderPool::fall_back() {
  if (gateways_) co_await os::sleep(session_.loop(), kPlacementWait);
  std::vector<RecorderInfo> listed(session_.options.recorders.size());
  for (size_t i = 0; i < listed.size(); ++i) listed[i].set_address(session_.options.recorders[i]);
  // Rooms that read one list must not all pick its first entries.
  std::vector<RecorderInfo> cached = read_cache();
  std::ranges::shuffle(cached, session_.host.random);
  std::ranges::shuffle(listed, session_.host.random);
  learn(merged(merged(spares_, cached, kMaxSpares), listed, kMaxSpares));
}

// The first packets to an idle peer can be slow, and a failover has no time for a handshake.
os::Task<> RecorderPool::keep_spare_warm() {
  while (true) {
    co_await os::sleep(session_.loop(),
                       kWarmInterval / 2 + session_.host.random.up_to(kWarmInterval / 2));
    const std::vector<RecorderInfo> recorders = healthy();
    if (recorders.size() <= session_.options.copies) continue;
    const os::Address spare = recorders[session_.options.copies].address();
    if (!co_await protocol::ping(session_.host, spare, 2s)) note_trouble(spare);
  }
}

void RecorderPool::learn(const std::vector<RecorderInfo>& recorders) {
  spares_ = merged(recorders, spares_, kMaxSpares);
  for (const RecorderInfo& recorder : all()) {
    if (!recorder.zone().empty()) zones_.insert(recorder.zone());
  }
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

os::Task<std::vector<RecorderInfo>> RecorderPool::more(std::vector<RecorderInfo> known) {
  std::vector<RecorderInfo> others = all();
  std::erase_if(others, [&](const RecorderInfo& info) { return lists(known, info.address()); });
  if (!others.empty() || !gateways_) co_return others;

  const protocol::MoreRecorders place = protocol::placed_by(*gateways_, session_.info);
  auto placed = co_await os::attempt(place(known));
  if (!placed) co_return others;
  learn(*placed);
  co_return *placed;
}

void RecorderPool::prefer(const RecorderInfo& recorder) {
  troubled_until_.erase(recorder.address());
  if (!recorder.zone().empty()) zones_.insert(recorder.zone());
  const auto place = std::ranges::find(used_, recorder.address(), &RecorderInfo::address);
  if (place != used_.end() && place - used_.begin() < session_.options.copies) return;
  used_ = merged({recorder}, used_, kMaxUsed);
  session_.spool.put(kSpoolKey, encode(used_));
}

void RecorderPool::note_trouble(const os::Address& address) {
  std::erase_if(troubled_until_, [&](const auto& old) { return old.second <= session_.now(); });
  troubled_until_[address] = session_.now() + kTroubleMemory;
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

std::vector<RecorderInfo> RecorderPool::read_cache() const {
  return decode(read_cached(session_, cache_name(session_.options)));
}

void RecorderPool::write_cache(const std::vector<RecorderInfo>& recorders) const {
  write_cached(session_, cache_name(session_.options), encode(recorders));
}

}  // namespace tickrec::uplink
