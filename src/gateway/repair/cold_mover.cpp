#include "gateway/repair/cold_mover.hpp"

#include "os/budget.hpp"
#include "protocol/cold_copies.hpp"

namespace tickrec::gateway {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMarksInRound = 200;
constexpr size_t kCardsInRound = 2000;  // Marks that are cold already are passed over unread.
constexpr os::Duration kRoundGap = 10ms;
constexpr os::Duration kRest = 1s;
constexpr size_t kMostWaiting = 2000;
// It starts again from the oldest mark, for those that failed or have changed, but spends at most a
// part of its time so.
constexpr os::Duration kLeastPassGap = 10s;
constexpr int kPassGapFactor = 20;

bool is_in(const KnownHold& hold, BytesView store) {
  return std::ranges::count(hold.packed, store, &protocol::PackedCopy<Recorder>::store) > 0;
}

bool may_be_packed(const Copy& copy) {
  return copy.stands() || (copy.condition == Copy::Condition::kPacked && copy.recorder->usable());
}

bool wants_packing(const KnownHold& hold, BytesView store) {
  return !hold.ended && !hold.being_made && hold.packing == nullptr && !is_in(hold, store) &&
         (hold.enrolled || !hold.is_window()) && std::ranges::any_of(hold.copies, may_be_packed);
}

bool takes_packs(const Recorder& recorder, BytesView id) {
  const protocol::ColdStoreUsage* const store = protocol::cold_store_in(recorder.usage, id);
  return store != nullptr && store->trouble().empty() && store->refusal().empty();
}

}  // namespace

ColdMover::ColdMover(os::Host& host, const Index& index, Dispatcher& dispatcher,
                     std::function<bool()> is_idle)
    : host_(host),
      index_(index),
      dispatcher_(dispatcher),
      is_idle_(std::move(is_idle)),
      tasks_(host.loop) {
  tasks_.spawn(run());
}

os::Task<> ColdMover::run() {
  for (os::Time next_pass = os::Time::min();;) {
    co_await os::sleep(host_.loop, kRest);
    if (!is_idle_()) continue;
    if (auto found = find_destinations(); std::exchange(destinations_, found) != found)
      next_pass = os::Time::min();
    if (destinations_.empty()) continue;
    const os::Time began = host_.loop.now();
    const bool is_new_pass = began >= next_pass;
    if (left_at_) place_ = *std::exchange(left_at_, std::nullopt);
    if (is_new_pass) place_ = {INT64_MIN, {}};
    waiting_ = 0;
    std::erase_if(busy_until_, [&](const auto& busy) { return busy.second <= began; });
    while (go_on()) {
      do {
        co_await os::sleep(host_.loop, host_.budget.paced(kRoundGap));
      } while (!is_idle_());
    }
    if (is_new_pass)
      next_pass = began + std::max(kLeastPassGap, kPassGapFactor * (host_.loop.now() - began));
  }
}

std::vector<ColdMover::Destination> ColdMover::find_destinations() const {
  std::map<Bytes, std::pair<Spread, uint64_t>> stores;
  for (const auto& [id, recorder] : index_.fleet().all()) {
    for (const protocol::ColdStoreUsage& store : recorder.usage.cold_stores()) {
      if (!recorder.up() || !store.trouble().empty()) continue;
      auto& [reached_by, after_ms] = stores[store.id()];
      if (reached_by.machines() < index_.copies()) reached_by.add(recorder.info);
      const bool is_wanted =
          store.after_ms() > 0 && protocol::machines_of(store, index_.copies()) > 0;
      after_ms = is_wanted ? std::max(after_ms, store.after_ms()) : UINT64_MAX;
    }
  }
  std::vector<Destination> found;
  for (const auto& [id, store] : stores) {
    if (store.first.machines() >= index_.copies() && store.second != UINT64_MAX)
      found.push_back({id, store.second});
  }
  return found;
}

ColdMover::Stretch ColdMover::stretch_after(const Place& place, int64_t made_by_unix_ms) const {
  const Groups& groups = index_.marks().groups();
  const auto is_hot = [&](GroupId group) {
    const Mark likeness = groups.likeness(group);
    return std::ranges::any_of(destinations_, [&](const Destination& to) {
      return std::ranges::any_of(likeness.holds,
                                 [&](const auto& hold) { return wants_packing(hold, to.store); });
    });
  };
  Stretch stretch{.end = place};
  size_t cards = 0;
  index_.marks().table().walk_on(place, [&](const Card& card) {
    if (card.made_unix_ms > made_by_unix_ms) return false;
    stretch.has_more = cards++ == kCardsInRound || stretch.hot_marks.size() == kMarksInRound;
    if (stretch.has_more) return false;
    stretch.end = {card.made_unix_ms, card.id};
    if (is_hot(card.group)) stretch.hot_marks.push_back(stretch.end);
    return true;
  });
  return stretch;
}

// A mark's own date will do: to move it early destroys nothing (rule 29).
bool ColdMover::go_on() {
  const uint64_t after_ms = std::ranges::max(destinations_, {}, &Destination::after_ms).after_ms;
  const Stretch due = stretch_after(place_, host_.loop.unix_ms() - static_cast<int64_t>(after_ms));
  for (const Place& place : due.hot_marks) {
    const Mark* const mark = index_.marks().find(place.second);
    for (const Destination& to : destinations_) {
      if (mark == nullptr || move(*mark, to)) continue;
      left_at_ = std::min(left_at_.value_or(place_), place_);
      ++waiting_;
    }
    place_ = place;
  }
  place_ = due.end;
  return due.has_more && waiting_ < kMostWaiting;
}

bool ColdMover::move(const Mark& mark, const Destination& to) {
  // One that is short may find no room anywhere else.
  const bool is_readable =
      mark.state == protocol::MarkSummary::HELD || mark.state == protocol::MarkSummary::SHORT;
  if (!is_readable || !mark.standing) return true;
  const auto first = std::ranges::find_if(
      mark.holds, [&](const KnownHold& hold) { return wants_packing(hold, to.store); });
  if (first == mark.holds.end()) return true;
  std::vector<const Recorder*> able;
  for (const bool is_hot : {true, false}) {
    for (const Copy& copy : first->copies) {
      if (copy.is_hot() == is_hot && may_be_packed(copy) && takes_packs(*copy.recorder, to.store))
        able.push_back(copy.recorder);
    }
    if (!able.empty()) break;
  }
  if (able.empty()) return true;
  // Every gateway chooses the same, and a session's marks go through one.
  const Recorder& actor = *able[mark.batch() % able.size()];
  const Burden burden{&actor, &actor, mark.batch()};
  const auto busy = busy_until_.find(actor.id);
  if ((busy != busy_until_.end() && host_.loop.now() < busy->second) ||
      !dispatcher_.has_room(burden))
    return false;

  protocol::PackHolds order;
  order.set_mark(mark.id.bytes());
  order.set_store(to.store);
  for (const KnownHold& hold : mark.holds) {
    const Copy* const copy = hold.copy_on(actor);
    if (wants_packing(hold, to.store) && copy != nullptr && may_be_packed(*copy))
      order.add_holds(hold.id.bytes());
  }
  tasks_.spawn(follow(actor.id, place_, dispatcher_.ask(burden, order)));
  return true;
}

os::Task<> ColdMover::follow(RecorderId actor, Place before,
                             os::Task<os::Outcome<protocol::PackHolds::Reply>> order) {
  os::Outcome<protocol::PackHolds::Reply> reply = co_await order;
  if (reply && reply->taken()) co_return;
  busy_until_[actor] = host_.loop.now() + kRest;
  if (reply) left_at_ = std::min(left_at_.value_or(before), before);
}

}  // namespace tickrec::gateway
