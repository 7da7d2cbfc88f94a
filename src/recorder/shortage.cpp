#include "recorder/shortage.hpp"

#include <algorithm>
#include <ranges>

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// A report's round trip, with time to spare. The press is held up meanwhile.
constexpr os::Duration kWordTime = 200ms;
// A press that waits asks again sooner than this. A gateway's word lasts as long, since it cannot
// judge while a copy is on its way.
constexpr os::Duration kLately = 10s;
// Then a press is refused, whatever gateways say.
constexpr os::Duration kLongestWait = 20s;
// Longer than any pause between a press's tries, or its wait would start again.
constexpr os::Duration kMemory = 1min;

}  // namespace

os::Task<bool> Shortage::note_refusal(HoldId hold, uint64_t bytes) {
  const os::Time now = loop_.now();
  if (bytes > wanted_bytes()) {
    weighed_bytes_ = 0;
    word_due_ = now + kWordTime;
    changes_.hurry();
  }
  const os::Time first = refused_.try_emplace(hold, now).first->second.first;
  refused_[hold] = {first, now, bytes};
  std::erase_if(refused_, [&](const auto& entry) { return entry.second.last < now - kMemory; });
  while (weighed_bytes_ < bytes && loop_.now() < word_due_) co_await weighed_.wait_until(word_due_);
  co_return (promised_bytes_ >= bytes && promised_at_ > now - kLately &&
             first > now - kLongestWait);
}

uint64_t Shortage::wanted_bytes() const {
  uint64_t most_bytes = 0;
  for (const Refusals& refusals : refused_ | std::views::values) {
    if (refusals.last > loop_.now() - kLately) most_bytes = std::max(most_bytes, refusals.bytes);
  }
  return most_bytes;
}

void Shortage::hear_from_gateway(const protocol::Inventory::Reply& reply) {
  weighed_bytes_ = std::max(weighed_bytes_, reply.wanted_bytes());
  if (reply.making_room()) {
    promised_bytes_ = reply.wanted_bytes();
    promised_at_ = loop_.now();
  }
  weighed_.notify();
}

}  // namespace tickrec::recorder
