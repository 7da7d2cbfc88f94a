#include "recorder/directory/announcer.hpp"

#include "recorder/directory/holdings.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// News that nobody waits for gathers this long at each hop, so that one call carries much of it.
constexpr os::Duration kGatherTime = 2s;
constexpr os::Duration kSendTimeout = 1s;
// Longer than a test of a link, so that news that was turned back finds another way.
constexpr os::Duration kRetryPause = 1100ms;
// About 30 MB. A recorder with more to say than this says the rest at its next repeat.
constexpr size_t kMostUnderWay = 200'000;
constexpr size_t kIdsAtOnce = 10'000;
// The reserve is enough for a press in every room at once, with four rooms to a recorder.
constexpr int kCallsInReserve = 128;
constexpr int kCallsPerSecond = 25;
constexpr os::Duration kTimeToEarnHalf = 1000ms * kCallsInReserve / 2 / kCallsPerSecond;

}  // namespace

Announcer::Announcer(os::Host& host, Store& store, const Roster& roster, Overlay& overlay,
                     Registry& registry)
    : host_(host),
      store_(store),
      roster_(roster),
      overlay_(overlay),
      registry_(registry),
      calls_(kCallsPerSecond, kCallsInReserve),
      tasks_(host.loop) {
  // The store is in the middle of a change, so it is read a moment later.
  store.changes.on_id_changed = [this](BytesView id) {
    if (overlay_.is_small()) return;
    changed_.emplace(id);
    flush_by(host_.loop.now() + (announced_.contains(id) ? kGatherTime : 0s));
  };
  tasks_.spawn(keep_repeating());
}

void Announcer::announce_changes() {
  for (const Bytes& id : std::exchange(changed_, {})) {
    if (!has(store_, id)) {
      if (announced_.erase(id) > 0) announce(id, News::DROPPED, false);
    } else if (announced_.insert(id).second) {
      // A session that is here only for a mark's sake is found by that mark.
      const bool is_wanted_soon =
          id.size() == MarkId::kSize || store_.history.find(SessionId(id)) != nullptr;
      announce(id, News::HAS, is_wanted_soon);
    }
  }
}

void Announcer::repeat(const Bytes& id) { announce(id, News::HAS, true); }

void Announcer::announce(const Bytes& id, News::Kind kind, bool urgent) {
  if (overlay_.is_small()) return;
  for (unsigned registrar = 0; registrar < kRegistrars; ++registrar) {
    News news;
    news.mutable_route()->set_key(registrar_key(id, registrar));
    news.set_id(id);
    news.set_holder(roster_.self().recorder().address());
    news.set_kind(kind);
    news.set_urgent(urgent);
    pass_on(std::move(news));
  }
}

// All is said again now and then. That is more often after the start, when others may be starting
// too, and after the ring has changed much.
os::Task<> Announcer::keep_repeating() {
  size_t members = 0;
  bool was_small = true;
  os::Duration pause{};
  for (os::Time due = host_.loop.now();;) {
    co_await os::sleep(host_.loop, kGatherTime);
    const size_t size = roster_.estimated_size();
    const bool ring_changed = 2 * size > 3 * members || 3 * size < 2 * members ||
                              std::exchange(was_small, overlay_.is_small()) != overlay_.is_small();
    if (host_.loop.now() < due && !ring_changed) continue;
    members = size;
    pause = std::min(4 * (ring_changed ? kGatherTime : pause), Registry::kRepeatPeriod);
    due = host_.loop.now() + pause - host_.random.up_to(pause / 4);
    registry_.expire();
    if (overlay_.is_small()) {
      announced_.clear();
      continue;
    }
    size_t count = 0;
    for (const Bytes& id : all_ids(store_)) {
      if (!has(store_, id)) continue;
      announced_.insert(id);
      announce(id, News::HAS, false);
      if (++count % kIdsAtOnce == 0) co_await os::sleep(host_.loop, 2 * kGatherTime);
    }
  }
}

void Announcer::pass_on(News news) {
  protocol::Route& route = *news.mutable_route();
  const std::optional<os::Address> hop = overlay_.next_hop(route.key());
  if (!hop) return registry_.hear(news);
  route.set_hops(route.hops() + 1);
  if (route.hops() > Overlay::kMostHops || under_way_ >= kMostUnderWay) return;
  ++under_way_;
  Batch& batch = waiting_[*hop];
  batch.due = std::min(batch.due, host_.loop.now() + (news.urgent() ? 0s : kGatherTime));
  if (news.urgent() && news.id().size() == MarkId::kSize) batch.has_new_mark = true;
  *batch.request.add_news() = std::move(news);
  if (!being_called_.contains(*hop)) flush_by(turn_of(batch));
}

void Announcer::flush_by(os::Time time) {
  if (time >= flush_due_) return;
  flush_due_ = time;
  flush_timer_ = host_.loop.at(time, [this] { flush(); });
}

os::Time Announcer::turn_of(const Batch& batch) const {
  return std::max(batch.due, calls_.ready_at() + (batch.has_new_mark ? 0s : kTimeToEarnHalf));
}

// All that waits for a link goes together, so news of one id is not overtaken by later news.
void Announcer::flush() {
  announce_changes();
  flush_due_ = os::kNever;
  const auto place_in_line = [this](const auto& entry) {
    const auto& [link, batch] = entry;
    return std::pair(being_called_.contains(link) ? os::kNever : turn_of(batch), batch.due);
  };
  while (!waiting_.empty()) {
    const auto next = std::ranges::min_element(waiting_, {}, place_in_line);
    if (const os::Time turn = place_in_line(*next).first; turn > host_.loop.now())
      return flush_by(turn);
    auto leaving = waiting_.extract(next);
    calls_.spend(host_.loop.now(), leaving.mapped().has_new_mark ? 1 : 1 / host_.budget.pace());
    being_called_.insert(leaving.key());
    tasks_.spawn(send(leaving.key(), std::move(leaving.mapped().request)));
  }
}

os::Task<> Announcer::send(os::Address to, protocol::Announce batch) {
  const auto sent = co_await os::attempt(protocol::call(host_, to, batch, kSendTimeout));
  if (!sent) {
    overlay_.doubt(to);
    for (const os::Time end = host_.loop.now() + kRetryPause;
         !overlay_.is_silent(to) && host_.loop.now() < end;)
      co_await os::sleep(host_.loop, kRetryPause / 50);
  }
  being_called_.erase(to);
  // A link that is only slow has the news by now, and must not get it twice.
  if (sent || !overlay_.is_silent(to)) {
    under_way_ -= batch.news_size();
    if (const auto next = waiting_.find(to); next != waiting_.end())
      flush_by(turn_of(next->second));
    co_return;
  }
  if (auto behind = waiting_.extract(to)) batch.MergeFrom(behind.mapped().request);
  under_way_ -= batch.news_size();
  for (News& news : *batch.mutable_news()) pass_on(std::move(news));
}

}  // namespace tickrec::recorder
