#include "worker/gossip.hpp"

#include <algorithm>

namespace tickrec::worker {
namespace {

// A third of them are told in each round, so one lost call does not take a worker off a roster.
constexpr size_t kRoundsToTellAll = 3;
// With so many, on average, only one recorder in 400 is told by none.
constexpr size_t kWorkersForARecorder = 6;

}  // namespace

Gossip::Gossip(os::Host& host, std::vector<os::Address> recorders, Owner owner)
    : host_(host),
      recorders_(std::move(recorders)),
      owner_(std::move(owner)),
      roster_(host),
      tasks_(host.loop) {
  std::ranges::shuffle(recorders_, host.random);
  if (!recorders_.empty()) tasks_.spawn(keep_telling());
}

size_t Gossip::recorders_to_tell() const {
  const size_t share =
      kWorkersForARecorder * recorders_.size() / std::max<size_t>(roster_.size(), 1);
  return std::min(std::max(share + 1, kRoundsToTellAll), recorders_.size());
}

os::Task<> Gossip::keep_telling() {
  for (size_t round = 0;; ++round) {
    // A small cluster hears of a new worker at once.
    const size_t count =
        round == 0 ? std::min(recorders_.size(), 2 * kRoundsToTellAll) : recorders_to_tell();
    for (size_t place = 0; place < count; ++place) {
      if (round == 0 || (place + round) % kRoundsToTellAll == 0) tasks_.spawn(tell(place));
    }
    co_await os::sleep(host_.loop, kInterval);
  }
}

os::Task<> Gossip::tell(size_t place) {
  protocol::Enlist enlist;
  *enlist.mutable_load() = owner_.load();
  roster_.name_some(schedule::kPassedOn, *enlist.mutable_others());
  const os::Address recorder = recorders_[place];
  auto reply =
      co_await os::attempt(protocol::call(host_, recorder, enlist, kInterval, os::Lane::kUpkeep));
  if (reply) {
    roster_.hear(reply->others());
    owner_.on_reply(*reply);
  } else if (const size_t told = recorders_to_tell(); told < recorders_.size()) {
    std::swap(recorders_[place], recorders_[told + host_.random.below(recorders_.size() - told)]);
  }
}

}  // namespace tickrec::worker
