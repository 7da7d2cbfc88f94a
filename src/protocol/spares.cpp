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

}  // namespace

os::Task<std::optional<Spare>> find_cheapest_spare(os::Host& host,
                                                   std::vector<RecorderInfo> recorders,
                                                   format::Piece base, os::Duration timeout) {
  Ping question;
  const int sampled = std::min(kSampledObjects, base.objects_size());
  for (int i = 0; i < sampled; ++i)
    question.add_objects(base.objects(i * base.objects_size() / sampled));
  os::Group<size_t, Ping::Reply> pings(host.loop);
  for (size_t i = 0; i < std::min(recorders.size(), kMostAsked); ++i)
    pings.add(i, call(host, recorders[i].address(), question, timeout));

  std::optional<std::pair<int, size_t>> best;  // The objects that it lacks, and its place.
  os::Time deadline = os::kNever;
  while (auto pong = co_await pings.next(deadline)) {
    if (!pong->outcome || has_slow_disk(*pong->outcome) ||
        pong->outcome->disk().sync_ms() >= kSlowSync.count())
      continue;
    const int lacking = sampled - std::min<int64_t>(pong->outcome->objects_here(), sampled);
    if (!best || std::pair(lacking, pong->key) < *best) best = {lacking, pong->key};
    deadline = std::min(deadline, host.loop.now() + kStragglerTime);
  }
  if (!best) co_return std::nullopt;
  Spare spare{recorders[best->second], base.bytes() * best->first / std::max(sampled, 1)};
  co_return spare;
}

}  // namespace tickrec::protocol
