#include "protocol/spares.hpp"

#include "os/scope.hpp"
#include "protocol/disk_speed.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::protocol {
namespace {

constexpr size_t kMostAsked = 3;  // Each may cost a handshake.
constexpr int kSampledObjects = 32;
// For the others, once one has answered.
constexpr os::Duration kStragglerTime = std::chrono::milliseconds(10);
constexpr uint8_t kLoadedPercent = 75;

}  // namespace

bool is_loaded(const os::Detector& detector, const os::Address& recorder) {
  return detector.health(recorder) != os::Health::kWell ||
         detector.condition(recorder).load >= kLoadedPercent;
}

os::Task<std::optional<Spare>> find_cheapest_spare(os::Host& host,
                                                   std::vector<RecorderInfo> recorders,
                                                   format::Piece base, os::Duration timeout,
                                                   uint32_t most_streams) {
  Ping question;
  const int sampled = std::min(kSampledObjects, base.objects_size());
  for (int i = 0; i < sampled; ++i)
    question.add_objects(base.objects(i * base.objects_size() / sampled));
  os::Group<size_t, Ping::Reply> pings(host.loop);
  for (size_t i = 0; i < std::min(recorders.size(), kMostAsked); ++i)
    pings.add(i, call(host, recorders[i].address(), question, timeout));

  struct Rank {
    bool is_loaded;
    int lacking;  // Of the sample.
    size_t place;
    auto operator<=>(const Rank&) const = default;
  };
  std::optional<Rank> best;
  os::Time deadline = os::kNever;
  while (auto pong = co_await pings.next(deadline)) {
    if (!pong->outcome || has_slow_disk(*pong->outcome) ||
        pong->outcome->disk().sync_ms() >= kSlowSync.count())
      continue;
    if ((pong->outcome->has_streams() ? pong->outcome->streams() : UINT32_MAX) > most_streams)
      continue;
    const int lacking = sampled - std::min<int64_t>(pong->outcome->objects_here(), sampled);
    const Rank rank{is_loaded(host.detector, recorders[pong->key].address()), lacking, pong->key};
    if (!best || rank < *best) best = rank;
    deadline = std::min(deadline, host.loop.now() + kStragglerTime);
  }
  if (!best) co_return std::nullopt;
  Spare spare{recorders[best->place], base.bytes() * best->lacking / std::max(sampled, 1)};
  co_return spare;
}

}  // namespace tickrec::protocol
