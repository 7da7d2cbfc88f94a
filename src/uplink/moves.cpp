#include "uplink/moves.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

// Nearly every delivery is over by then, and needs no watch.
constexpr os::Duration kWatchAfter = 250ms;
// Far longer than a press gives it. A lost packet or a host's hiccup must not move a room.
constexpr os::Duration kLeastSilence = 1s;
constexpr os::Duration kLongestBehind = 5s;
// The log's buffer lasts for minutes, so this loses nothing.
constexpr os::Duration kLongestBusy = 30s;
constexpr os::Duration kMoveInterval = 1min;

}  // namespace

bool Moves::was_turned_away(const Stream& stream) {
  return !stream.was_answered() && stream.refusal() && protocol::is_busy(*stream.refusal());
}

bool Moves::is_replaced(const Stream& stream) const {
  if (!stream.troubled()) return false;
  if (stream.refusal() && (!stream.was_answered() || !protocol::is_busy(*stream.refusal())))
    return true;
  const auto doubt = doubts_.find(stream.recorder().address());
  return doubt != doubts_.end() && doubt->second.is_replaced;
}

void Moves::choose_to_leave(const Stream& stream) {
  doubts_[stream.recorder().address()].is_replaced = true;
  next_chosen_move_ = session_.now() + kMoveInterval;
}

void Moves::review(const std::function<bool(const Stream&)>& is_late, bool may_blame_recorders) {
  std::erase_if(doubts_, [&](const auto& doubt) {
    return !doubt.second.is_watched && find(doubt.first) == nullptr;
  });
  const os::Time now = session_.now();
  const bool one_keeps_up = std::ranges::any_of(
      streams_, [&](const Stream& stream) { return stream.current() && !is_late(stream); });
  for (Stream& stream : streams_) {
    const os::Address& address = stream.recorder().address();
    Doubt& doubt = doubts_[address];
    if (!stream.troubled()) doubt = {.is_watched = doubt.is_watched};
    if (is_replaced(stream)) continue;
    if (owes_an_answer(stream) && !std::exchange(doubt.is_watched, true))
      watches_.spawn(watch(address));
    if (!stream.failing() && !(one_keeps_up && may_blame_recorders && is_late(stream))) continue;
    stream.suspect();
    doubt.behind_since = std::min(doubt.behind_since, now);
    // With none that keeps up, the trouble is probably this machine's, or everybody's.
    const bool is_busy = session_.host.detector.health(address) == os::Health::kBusy;
    const os::Duration allowed = is_busy || !one_keeps_up ? kLongestBusy : kLongestBehind;
    if (now < doubt.behind_since + allowed || !may_choose_to_move()) continue;
    log::info("leaving a recorder that stays behind", "recorder", address);
    choose_to_leave(stream);
  }
}

Stream* Moves::find(const os::Address& address) const {
  const auto found = std::ranges::find(
      streams_, address, [](const Stream& stream) { return stream.recorder().address(); });
  return found == streams_.end() ? nullptr : &*found;
}

bool Moves::owes_an_answer(const Stream& stream) const {
  return stream.troubled() || stream.sent_at() <= session_.now() - kWatchAfter;
}

os::Task<> Moves::watch(os::Address address) {
  os::Group<bool> silence(session_.loop());
  silence.add(true, protocol::until_silent(session_.host, address, kLeastSilence));
  for (;;) {
    const auto is_silent = co_await silence.next(session_.now() + kWatchAfter);
    Stream* stream = find(address);
    if (stream == nullptr || !owes_an_answer(*stream)) break;
    if (!is_silent) continue;
    stream->suspect();
    doubts_[address].is_replaced = true;
    changed_.notify();
    break;
  }
  doubts_[address].is_watched = false;
}

}  // namespace tickrec::uplink
