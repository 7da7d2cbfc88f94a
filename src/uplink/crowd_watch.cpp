#include "uplink/crowd_watch.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

// A recorder's rooms all hear at once that it is crowded. They go one by one, and the rest stay.
constexpr os::Duration kLongestHesitation = 40s;
constexpr os::Duration kRestIfNoSpare = 1min;

// Each move then makes the loads more even, so moving ends.
uint32_t most_streams_of_spare(uint32_t crowd) { return crowd * 3 / 4; }

}  // namespace

os::Task<> CrowdWatch::run() {
  LiveSession& session = leaving_.session;
  for (;;) {
    while (most_crowded() == nullptr) co_await leaving_.streams.changed().wait();
    co_await os::sleep(session.loop(),
                       session.host.budget.paced(session.host.random.up_to(kLongestHesitation)));
    if (most_crowded() == nullptr || !leaving_.streams.may_move()) continue;
    std::vector<RecorderInfo> in_use;
    for (const os::Address& address : leaving_.streams.current())
      in_use.push_back(leaving_.streams.find(address)->recorder());
    std::vector<RecorderInfo> spares = co_await leaving_.pool.least_loaded(std::move(in_use));
    const Stream* crowded = most_crowded();
    if (crowded == nullptr) continue;
    const bool has_left = co_await leaving_.leave(crowded->recorder(), std::move(spares),
                                                  "leaving a crowded recorder",
                                                  most_streams_of_spare(crowded->crowd()));
    if (!has_left) co_await os::sleep(session.loop(), kRestIfNoSpare);
  }
}

const Stream* CrowdWatch::most_crowded() const {
  Streams& streams = leaving_.streams;
  if (!streams.established() || leaving_.session.ended) return nullptr;
  const Stream* worst = nullptr;
  for (const os::Address& address : streams.current()) {
    const Stream* stream = streams.find(address);
    if (stream->crowd() > (worst != nullptr ? worst->crowd() : 0)) worst = stream;
  }
  return worst != nullptr && streams.flowing() ? worst : nullptr;
}

}  // namespace tickrec::uplink
