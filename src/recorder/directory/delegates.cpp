#include "recorder/directory/delegates.hpp"

#include <bit>
#include <ranges>

#include "protocol/retry.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::FindDelegates;

constexpr os::Duration kLookPeriod = 500ms;  // At the roster, which costs no call.
constexpr std::chrono::milliseconds kFindTime = 2s;
// Often while the ring takes shape, and then only to meet a newcomer or one that has come back.
constexpr os::Duration kFirstPause = 1s;
constexpr os::Duration kLongestPause = 2min;
constexpr os::Duration kShunTime = 1min;
constexpr size_t kCandidates = 8;

}  // namespace

Delegates::Delegates(os::Host& host, const Roster& roster, Overlay& overlay, size_t largest_without)
    : host_(host),
      roster_(roster),
      overlay_(overlay),
      largest_without_(largest_without),
      changed_(host.loop),
      tasks_(host.loop) {
  tasks_.spawn(keep_choosing());
}

// A power of two, so recorders that differ on the fleet's size still share most of their stretches.
size_t Delegates::stretches() const {
  const size_t size = roster_.estimated_size();
  return size <= largest_without_ ? 0 : size_t{1} << (std::bit_width(size) / 2);
}

std::optional<os::Address> Delegates::current() const {
  if (candidates_.empty() || stretches() == 0) return std::nullopt;
  return candidates_.front();
}

void Delegates::failed(const os::Address& delegate) {
  if (current() != delegate || delegate == roster_.self().recorder().address()) return;
  shunned_[delegate] = host_.loop.now() + kShunTime;
  candidates_.pop_front();
  if (candidates_.size() == 1 && shunned_.size() > 1) {  // This one is probably cut off.
    shunned_.clear();
    chosen_among_ = 0;
  }
  overlay_.doubt(delegate);
  changed_.notify();
}

os::Task<> Delegates::keep_choosing() {
  protocol::Backoff backoff(kFirstPause, kLongestPause);
  for (os::Time due;; co_await changed_.wait_for(kLookPeriod)) {
    const size_t among = stretches();
    if (among > std::exchange(chosen_among_, among)) {
      backoff.reset();
    } else if (among == 0 || (!candidates_.empty() && host_.loop.now() < due)) {
      continue;
    }
    co_await choose();
    due = host_.loop.now() + backoff.next(host_.random);
  }
}

os::Task<> Delegates::choose() {
  TICKREC_ASSERT(stretches() > 0);
  FindDelegates request;
  request.mutable_route()->set_key(roster_.own_key() | UINT64_MAX / stretches());
  request.mutable_route()->set_time_ms(kFindTime.count());
  const FindDelegates::Reply found = co_await answer(std::move(request));
  if (found.addresses().empty() && !candidates_.empty()) co_return;

  std::erase_if(shunned_, [this](const auto& entry) { return entry.second <= host_.loop.now(); });
  const std::optional<os::Address> before = current();
  const os::Address& self = roster_.self().recorder().address();
  candidates_.clear();
  for (const os::Address& address : found.addresses() | std::views::take(kCandidates)) {
    if (address == self) break;
    if (!shunned_.contains(address)) candidates_.push_back(address);
  }
  candidates_.push_back(self);
  if (current() != before) changed_.notify();
}

os::Task<FindDelegates::Reply> Delegates::answer(FindDelegates request) {
  return overlay_.route<FindDelegates>(std::move(request),
                                       std::bind_front(&Delegates::name_candidates, this));
}

os::Task<FindDelegates::Reply> Delegates::name_candidates(FindDelegates /*request*/) {
  FindDelegates::Reply reply;
  reply.add_addresses(roster_.self().recorder().address());
  for (const auto& [distance, member] : roster_.ring() | std::views::drop(1) | std::views::reverse |
                                            std::views::take(kCandidates - 1))
    reply.add_addresses(member.recorder().address());
  co_return reply;
}

}  // namespace tickrec::recorder
