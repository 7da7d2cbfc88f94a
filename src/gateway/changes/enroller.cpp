#include "gateway/changes/enroller.hpp"

#include <algorithm>

#include "base/limits.hpp"
#include "base/log.hpp"
#include "gateway/index/fresh_reports.hpp"
#include "gateway/index/mark_age.hpp"
#include "gateway/index/timing.hpp"
#include "ledger/mark_row.hpp"

namespace tickrec::gateway {
namespace {

constexpr size_t kBatchBytes = 128 * limits::kKiB;
constexpr size_t kMostWaiting = 4000;

bool wants_enrolling(const KnownHold& hold) { return hold.saved && !hold.enrolled && !hold.ended; }

bool has_news(const Mark& mark) {
  return mark.purge() == nullptr && !(mark.binning && mark.binning->row.presumed()) &&
         (std::ranges::any_of(mark.holds, wants_enrolling) ||
          !std::ranges::all_of(mark.tombstones, &KnownTombstone::in_ledger));
}

// Enough for a list to show the mark after its last copy has gone.
ledger::MarkRow row_for(const Mark& mark, const Now& now) {
  ledger::MarkRow row = ledger::new_mark_row(mark.info, mark.session);
  const Timing timing = timed_by_holders(mark, now);
  if (timing.age_ms) row.set_age_ms(*timing.age_ms);
  if (timing.saved_after_unix_ms) row.set_saved_after_unix_ms(*timing.saved_after_unix_ms);
  for (const KnownHold& known : mark.holds) {
    if (!wants_enrolling(known)) continue;
    ledger::MarkRow::Window& window = *row.add_windows();
    window.set_bytes(known.bytes);
    format::Hold& hold = *window.mutable_hold();
    hold.set_id(known.id.bytes());
    hold.set_purpose(known.purpose);
    *hold.mutable_steps() = format::to_steps(known.guaranteed);
    *hold.mutable_window() = format::to_steps(known.steps);
    *hold.mutable_asked() = format::to_steps(known.asked);
    hold.set_shortened(known.shortened);
    if (!timing.age_ms) hold.set_held_unix_ms(mark.held_unix_ms);
  }
  return row;
}

// A press that was only ever withdrawn gets no row.
ledger::Enrol news_of(const Mark& mark, const Now& now) {
  ledger::Enrol news;
  if (mark.purge() != nullptr) return news;
  if (mark.window() != nullptr) *news.add_marks() = row_for(mark, now);
  for (const KnownTombstone& tombstone : mark.tombstones) {
    if (!tombstone.in_ledger) *news.add_withdrawals() = tombstone.record;
  }
  return news;
}

}  // namespace

Enroller::Enroller(os::Host& host, Index& index, Proposer& proposer)
    : host_(host), index_(index), proposer_(proposer), tasks_(host.loop) {
  tasks_.spawn(keep_enrolling());
}

void Enroller::review(const Mark& mark) {
  const auto is_new_widening = [](const KnownHold& hold) {
    return hold.purpose == format::Hold::WIDENED && wants_enrolling(hold);
  };
  if (std::ranges::any_of(mark.holds, is_new_widening)) {
    widened_.insert(mark.id);
  } else {
    widened_.erase(mark.id);
  }
  if (!has_news(mark)) {
    waiting_.erase(mark.id);
  } else if (waiting_.size() < kMostWaiting || widened_.contains(mark.id)) {
    waiting_.insert(mark.id);
  } else if (!waiting_.contains(mark.id)) {
    backlog_.add(mark.group);
  }
}

void Enroller::review_group(const Mark& likeness) {
  if (has_news(likeness)) backlog_.add(likeness.group);
}

os::Task<> Enroller::keep_enrolling() {
  for (;;) {
    co_await os::sleep(host_.loop, index_.fleet().batch_time());
    if (!proposer_.feed().is_in_touch()) continue;
    const size_t room = kMostWaiting - std::min(waiting_.size(), kMostWaiting);
    for (const MarkId& id : backlog_.take(index_.marks(), room, has_news)) waiting_.insert(id);
    if (waiting_.empty()) continue;
    std::erase_if(waiting_, [&](const MarkId& id) {
      const Mark* mark = index_.marks().find(id);
      return mark == nullptr || !has_news(*mark);
    });
    std::erase_if(widened_, [&](const MarkId& id) { return !waiting_.contains(id); });
    const std::vector<MarkId> marks(waiting_.begin(), waiting_.end());
    const os::Outcome<> enrolled = co_await os::attempt(enrol(marks));
    if (enrolled) continue;
    if (enrolled.error().cause() == Cause::kRefused) {  // It is full, but keeps room for these.
      const std::vector<MarkId> widened(widened_.begin(), widened_.end());
      co_await os::attempt(enrol(widened));
    }
    log::warning("could not enrol marks", "why", enrolled.error().what());
    co_await os::sleep(host_.loop, kHeartbeat);
  }
}

os::Task<> Enroller::enrol(std::vector<MarkId> marks) {
  for (auto next = marks.begin(); next != marks.end();) {
    const auto first = next;
    ledger::Change change;
    for (size_t bytes = 0; next != marks.end() && bytes < kBatchBytes; ++next) {
      const Mark* mark = index_.marks().find(*next);
      if (mark == nullptr) continue;
      const ledger::Enrol news = news_of(*mark, {host_.loop.now(), proposer_.feed().clock()});
      bytes += news.ByteSizeLong();
      change.mutable_enrol()->MergeFrom(news);
    }
    if (change.has_enrol()) co_await proposer_.propose(std::move(change));
    // The ledger passes over what it has purged or withdrawn, and no gateway follows those rows.
    std::for_each(first, next, [&](const MarkId& id) { index_.doubt(id); });
  }
}

os::Task<> Enroller::introduce(std::vector<MarkRef> marks) {
  std::vector<MarkId> strangers;
  for (const MarkRef& mark : marks) {
    if (mark->purge() == nullptr && (!mark->standing || has_news(*mark)))
      strangers.push_back(mark->id);
  }
  // A full ledger refuses them, and only releases can make room in it.
  const os::Outcome<> enrolled = co_await os::attempt(enrol(std::move(strangers)));
  if (!enrolled && enrolled.error().cause() != Cause::kRefused) throw Error(enrolled.error());
}

os::Task<protocol::AsOf> Enroller::confirm_widenings(protocol::AsOf as_of) {
  if (!as_of.confirmed() || widened_.empty()) co_return as_of;
  const std::vector<MarkId> marks(widened_.begin(), widened_.end());
  const os::Outcome<> enrolled = co_await os::attempt(enrol(marks));
  // A ledger with no room even for these must confirm lists, since a release by filter needs one.
  as_of.set_confirmed(enrolled || enrolled.error().cause() == Cause::kRefused);
  co_return as_of;
}

os::Task<> Enroller::note_saved(protocol::NoteSaved request) {
  const HoldId hold(request.hold());
  std::set<os::Address> holders;
  for (const Bytes& id : request.holders()) {
    if (const Recorder* holder = index_.fleet().find(RecorderId(id)))
      holders.insert(holder->info.address());
  }
  co_await hear_from(host_, index_, holders, kPatience);
  if (!index_.set_saved(hold))
    fail(Cause::kUnavailable, "this gateway has not heard from the holders");
  const std::vector<MarkId> marks(1, MarkId(request.mark()));
  if (proposer_.feed().is_in_touch()) co_await enrol(marks);
}

}  // namespace tickrec::gateway
