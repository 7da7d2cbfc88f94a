#include "gateway/index/marks.hpp"

#include <algorithm>

#include "format/window.hpp"
#include "gateway/index/packs.hpp"
#include "gateway/index/timing.hpp"
#include "ledger/rows.hpp"
#include "protocol/access.hpp"

namespace tickrec::gateway {
namespace {

// Until the ledger is loaded, no more are noted. Loading it ends with a look at all marks.
constexpr size_t kMostEarlyDoubts = 10'000;

Copy::Condition condition_of(const protocol::HoldEntry& entry) {
  if (entry.damaged()) return Copy::Condition::kDamaged;
  return entry.leaving() ? Copy::Condition::kLeaving : Copy::Condition::kWhole;
}

KnownHold known_hold(const format::Hold& record, os::Time now) {
  KnownHold hold;
  hold.first_seen = now;
  hold.id = HoldId(record.id());
  hold.purpose = record.purpose();
  hold.guaranteed = format::to_range(record.steps());
  hold.steps = format::window_of(record);
  hold.asked = format::to_range(record.asked());
  hold.shortened = record.shortened();
  if (record.has_packing()) hold.packing = std::make_shared<format::Packing>(record.packing());
  return hold;
}

// A report may have waited for any time since it was written, so the age that it gives is the
// least.
void note_age(Copy& copy, uint64_t age_ms, os::Time now) {
  copy.made_by = time_before(now, age_ms);
  if (const std::optional<os::Time> written_after = copy.recorder->writes_after)
    copy.made_after = std::max(copy.made_after, time_before(*written_after, age_ms));
}

// A date in the future would hide the other holders'.
void note_date(Mark& mark, const format::Hold& hold, int64_t now_unix_ms) {
  if (hold.held_unix_ms() <= now_unix_ms + protocol::kCalendarToleranceMs)
    mark.held_unix_ms = std::max(mark.held_unix_ms, hold.held_unix_ms());
}

// A hold's call can wait in a frozen recorder's socket, and be stored long after the hold was saved
// elsewhere. So it is as new as its latest copy, but surely only as new as the earliest of enough.
void date_by_copies(KnownHold& hold, unsigned copies) {
  std::vector<os::Time> earliest;
  os::Time latest = os::Time::min();
  for (const Copy& copy : hold.copies) {
    if (copy.made_by == os::Time::min()) continue;
    earliest.push_back(copy.made_after);
    latest = std::max({latest, copy.made_by, copy.made_after});
  }
  hold.made = latest;
  const os::Time after = std::ranges::min(earliest);
  const bool is_sure = earliest.size() >= copies && after != os::Time::min();
  hold.made_after = is_sure ? std::optional(after) : std::nullopt;
}

bool has_only_tombstones(const Mark& mark) {
  return mark.holds.empty() && mark.edits.empty() && !mark.standing && !mark.binning;
}

bool is_empty(const Mark& mark) { return has_only_tombstones(mark) && mark.tombstones.empty(); }

// Rule 28: no recorder is told to drop a whole mark but on the ledger's word.
void add_missed(const Mark& mark, const Recorder& recorder,
                std::vector<format::Tombstone>& missed) {
  for (const KnownTombstone& tombstone : mark.tombstones) {
    const auto ends_copy = [&](const KnownHold& hold) {
      return hold.copy_on(recorder) != nullptr && mark.ending(hold.id) == &tombstone.record;
    };
    if ((tombstone.in_ledger || !tombstone.is_purge()) &&
        std::ranges::any_of(mark.holds, ends_copy))
      missed.push_back(tombstone.record);
  }
}

void end_holds(Mark& mark) {
  end_useless_notes(mark);
  for (KnownHold& hold : mark.holds) {
    hold.ended = mark.ending(hold.id) != nullptr;
    if (!hold.ended) continue;
    for (const Copy& copy : hold.copies) copy.recorder->unaware.insert(mark.id);
  }
}

void describe(Mark& mark, const format::MarkInfo& info, const format::SessionInfo& session) {
  mark.info = info;
  mark.session = session;
}

void drop_standing(Mark& mark) {
  mark.standing.reset();
  for (KnownHold& hold : mark.holds) hold.enrolled = false;
}

}  // namespace

Marks::Marks(const os::Loop& clock, cache::Database& database, Fleet& fleet,
             const MemoryLimits& limits, unsigned copies, os::Duration tombstone_recency)
    : MarkStore(clock, database, fleet, limits),
      clock_(clock),
      copies_(copies),
      tombstone_recency_(tombstone_recency) {}

void Marks::put(Recorder& recorder, const protocol::HoldEntry& entry) {
  const HoldId id(entry.hold().id());
  const format::MarkInfo& info = entry.hold().mark();
  Mark& mark = change(MarkId(info.id()));
  if (mark.info.id().empty()) describe(mark, info, entry.hold().session());
  note_date(mark, entry.hold(), clock_.unix_ms());
  if (std::exchange(mark.is_abridged, false)) {
    mark.info.set_backtrace(info.backtrace());
    mark.info.set_obstacle(info.obstacle());
  }
  // No recorder may have these any more.
  for (const format::Packing::Covered& covered : entry.hold().packing().holds()) {
    const HoldId covered_id(covered.hold().id());
    auto hold = std::ranges::find(mark.holds, covered_id, &KnownHold::id);
    if (hold == mark.holds.end()) {
      hold = mark.holds.insert(hold, known_hold(covered.hold(), clock_.now()));
      hold->from_listing = true;
      note_hold(covered_id, mark.id);
      doubt(mark.id);
    }
    hold->bytes = std::max(hold->bytes, covered.bytes());
    hold->saved = hold->is_window();
  }
  auto hold = std::ranges::find(mark.holds, id, &KnownHold::id);
  if (hold == mark.holds.end()) {
    hold = mark.holds.insert(hold, known_hold(entry.hold(), clock_.now()));
    hold->from_listing = !recorder.listed;
    // A first report may have waited for this gateway to start, so the second may bring old news.
    hold->seen_being_made = recorder.listed && recorder.reports >= 2 && !entry.second_hand();
    hold->being_made = hold->seen_being_made && hold->purpose != format::Hold::WINDOW;
    if (hold->being_made) being_made_.emplace_back(hold->first_seen + kLongestMaking, mark.id);
    if (!hold->seen_being_made) doubt(mark.id);
    note_hold(id, mark.id);
  }
  hold->bytes = std::max(hold->bytes, entry.bytes());
  Copy reported{&recorder, recorder.listing, condition_of(entry)};
  if (const Copy* known = hold->copy_on(recorder)) reported.made_after = known->made_after;
  if (entry.has_age_ms()) note_age(reported, entry.age_ms(), clock_.now());
  hold->put(reported, clock_.now());
  if (entry.has_age_ms()) date_by_copies(*hold, copies_);
  if (hold->is_window() && !hold->saved && hold->copies.size() >= copies_) {
    Spread spread;
    for (const Copy& copy : hold->copies) {
      if (!copy.recorder->fenced) spread.add(copy.recorder->info);
    }
    hold->saved = spread.machines() >= copies_;
  }
  end_holds(mark);
}

KnownHold* Marks::change_hold(const HoldId& id) {
  const std::optional<MarkId> owner = mark_of(id);
  const Mark* const known = owner ? find(*owner) : nullptr;
  if (known == nullptr || std::ranges::count(known->holds, id, &KnownHold::id) == 0) return nullptr;
  return &*std::ranges::find(change(*owner).holds, id, &KnownHold::id);
}

void Marks::drop(Recorder& recorder, const HoldId& id) {
  if (KnownHold* const hold = change_hold(id))
    std::erase_if(hold->copies, [&](const Copy& copy) { return copy.recorder == &recorder; });
}

bool Marks::set_saved(const HoldId& id) {
  KnownHold* const hold = change_hold(id);
  if (hold != nullptr) hold->saved = hold->is_window();
  return hold != nullptr;
}

void Marks::touch(const MarkId& id) {
  if (find(id) != nullptr) change(id);
}

void Marks::put(const format::Tombstone& tombstone, bool in_ledger) {
  Mark& mark = change(MarkId(tombstone.mark()));
  auto known = std::ranges::find_if(mark.tombstones, [&](const KnownTombstone& other) {
    return other.record.hold() == tombstone.hold();
  });
  if (known == mark.tombstones.end()) {
    if (mark.tombstones.empty())
      to_forget_.emplace_back(clock_.now() + tombstone_recency_, mark.id);
    known = mark.tombstones.insert(known, {tombstone, clock_.now()});
    if (known->is_purge() && !in_ledger) doubt(mark.id);
  }
  if (in_ledger) *known = {tombstone, known->first_seen, true};
  end_holds(mark);
}

void Marks::disown_purge(const MarkId& id) {
  if (const Mark* known = find(id); known == nullptr || known->purge() == nullptr) return;
  Mark& mark = change(id);
  std::erase_if(mark.tombstones, [](const KnownTombstone& tombstone) {
    return tombstone.is_purge() && !tombstone.in_ledger;
  });
  end_holds(mark);
}

void Marks::put_standing(Mark& mark, const ledger::MarkRow& row) {
  if (mark.info.id().empty() && row.has_mark()) {
    describe(mark, row.mark(), row.session());
    mark.is_abridged = true;
  }
  mark.standing = {
      row.version(),
      row.version_time_ms(),
      row.restored_version(),
      row.enrolled().time_ms(),
      row.enrolled().unix_ms(),
      row.has_age_ms() ? std::optional(row.age_ms()) : std::nullopt,
      row.has_saved_after_unix_ms() ? std::optional(row.saved_after_unix_ms()) : std::nullopt,
      snapshot_};
  for (KnownHold& hold : mark.holds) {
    const auto is_it = [&](const auto& window) { return window.hold().id() == hold.id.view(); };
    if (std::ranges::none_of(row.windows(), is_it) && std::exchange(hold.enrolled, false))
      doubt(mark.id);
  }
  for (const ledger::MarkRow::Window& window : row.windows()) {
    const HoldId id(window.hold().id());
    note_date(mark, window.hold(), row.enrolled().unix_ms());
    auto hold = std::ranges::find(mark.holds, id, &KnownHold::id);
    if (hold == mark.holds.end()) {
      hold = mark.holds.insert(hold, known_hold(window.hold(), clock_.now()));
      hold->from_listing = is_loading_;
      // Another gateway has heard its holders first.
      hold->being_made = !is_loading_;
      if (hold->being_made) awaited_.emplace_back(clock_.now() + kLongestNewsLag, mark.id);
      note_hold(id, mark.id);
    }
    hold->bytes = std::max(hold->bytes, window.bytes());
    hold->saved = hold->enrolled = true;
  }
  end_holds(mark);
}

void Marks::put_edit(Mark& mark, BytesView key, std::optional<BytesView> value) const {
  auto place = std::ranges::lower_bound(mark.edits, key, {}, &KnownEdit::key);
  if (place != mark.edits.end() && place->key == key) place = mark.edits.erase(place);
  if (auto row = ledger::parse_row<ledger::EditRow>(value.value_or(""));
      ledger::is_calendar_note(row)) {
    mark.noted_unix_ms = std::max(mark.noted_unix_ms, row.stamp().unix_ms());
  } else if (value) {
    mark.edits.insert(place, {Bytes(key), std::move(row), snapshot_});
  }
}

void Marks::put(const format::Fact& fact) {
  const MarkId id(fact.mark());
  if (id == MarkId() || fact.has_lost()) return;
  Mark& mark = change(id);
  const Bytes key = ledger::edits_prefix(id) + ledger::rank_of(fact);
  if (std::ranges::count(mark.edits, key, &KnownEdit::key) > 0) return;
  put_edit(mark, key, ledger::edit_in(fact).SerializeAsString());
  for (KnownEdit& edit : mark.edits) edit.is_unimported = edit.is_unimported || edit.key == key;
}

bool Marks::has_unimported(const Mark& mark) {
  return std::ranges::any_of(mark.edits, &KnownEdit::is_unimported);
}

void Marks::drop_unimported(const MarkId& id) {
  std::erase_if(change(id).edits, std::mem_fn(&KnownEdit::is_unimported));
}

void Marks::put_row(BytesView key, std::optional<BytesView> value) {
  Mark& mark = change(ledger::mark_in(key));
  if (key.starts_with(ledger::kEditRows)) {
    put_edit(mark, key, value);
  } else if (key.starts_with(ledger::kBinRows)) {
    mark.binning =
        value ? std::make_shared<Binning>(ledger::parse_row<ledger::BinRow>(*value), snapshot_)
              : nullptr;
  } else if (value) {
    put_standing(mark, ledger::parse_row<ledger::MarkRow>(*value));
  } else {
    drop_standing(mark);
    format::Tombstone purge;  // Nothing else erases that row. The doubt will bring the rest.
    purge.set_mark(mark.id.bytes());
    put(purge, false);
  }
}

void Marks::begin_snapshot() {
  ++snapshot_;
  is_loading_ = true;
  is_loaded_ = false;
}

bool Marks::has_old_rows(const Mark& mark) const {
  const auto is_old = [this](const KnownEdit& edit) {
    return edit.snapshot != snapshot_ && !edit.is_unimported;
  };
  return std::ranges::any_of(mark.edits, is_old) ||
         (mark.binning && mark.binning->snapshot != snapshot_) ||
         (mark.standing && mark.standing->snapshot != snapshot_);
}

void Marks::drop_old_rows(const MarkId& id) {
  Mark& mark = change(id);
  const auto is_old = [this](const auto& row) { return row.snapshot != snapshot_; };
  std::erase_if(mark.edits,
                [&](const KnownEdit& edit) { return is_old(edit) && !edit.is_unimported; });
  if (mark.binning && is_old(*mark.binning)) mark.binning.reset();
  if (mark.standing && is_old(*mark.standing)) drop_standing(mark);
}

void Marks::end_snapshot() {
  is_loading_ = false;
  is_loaded_ = true;
  for (const MarkId& id : ids(std::not_fn(is_beyond_doubt))) doubt(id);
}

void Marks::recall(uint64_t run, uint32_t snapshot) {
  snapshot_ = snapshot;
  load(run);
}

bool Marks::was_restless(const Mark& mark) {
  const auto is_unfinished = [](const KnownHold& hold) {
    return hold.being_made || std::ranges::any_of(hold.copies, &Copy::has_bad_packs) ||
           (hold.purpose == format::Hold::WIDENED && !hold.enrolled);
  };
  return !mark.tombstones.empty() || is_empty(mark) ||
         std::ranges::any_of(mark.holds, is_unfinished);
}

void Marks::revive(const MarkId& id) {
  Mark& mark = change(id);
  if (!mark.tombstones.empty()) to_forget_.emplace_back(clock_.now() + tombstone_recency_, id);
  end_holds(mark);
}

void Marks::doubt(const MarkId& id) {
  if (is_loaded_ || doubts_.size() < kMostEarlyDoubts) doubts_.insert(id);
}

void Marks::doubt_unvouched() {
  if (!is_loaded_) return;
  for (const MarkId& id : unvouched()) doubts_.insert(id);
}

void Marks::drop_unlisted(Recorder& recorder) {
  const auto is_gone = [&](const Copy& copy) {
    return copy.recorder == &recorder && copy.is_hot() && !recorder.stands_by(copy.listing);
  };
  for (Mark* mark : change_all_on(recorder)) {
    for (KnownHold& hold : mark->holds) {
      if (std::erase_if(hold.copies, is_gone) > 0) hold.lost_a_copy = true;
    }
  }
}

void Marks::forget_old() {
  TICKREC_ASSERT(!has_changes());
  for (; !to_forget_.empty() && to_forget_.front().first <= clock_.now(); to_forget_.pop_front()) {
    forget_spent(to_forget_.front().second);
    if (!has_changes()) trim();
  }
}

bool Marks::is_spent(const Mark& mark, const KnownTombstone& tombstone) const {
  const auto is_ended_by_it = [&](const KnownHold& hold) {
    return tombstone.record.hold().empty() || tombstone.record.hold() == hold.id.view();
  };
  return tombstone.first_seen + tombstone_recency_ <= clock_.now() && mark.readers.expired() &&
         std::ranges::none_of(mark.holds, is_ended_by_it);
}

void Marks::forget_spent(MarkId id) {
  const Mark* const mark = find(id);
  if (mark == nullptr) return;
  const auto is_over = [&](const KnownTombstone& tombstone) { return is_spent(*mark, tombstone); };
  const bool is_all_over = std::ranges::all_of(mark->tombstones, is_over);
  if (is_all_over && has_only_tombstones(*mark) && mark->readers.expired()) return erase(id);
  if (!is_all_over || has_only_tombstones(*mark))
    to_forget_.emplace_back(clock_.now() + tombstone_recency_, id);
  if (std::ranges::any_of(mark->tombstones, is_over)) std::erase_if(change(id).tombstones, is_over);
}

bool Marks::may_get_copies(const KnownHold& hold) const {
  if (hold.copies.size() >= copies_ || hold.lost_a_copy) return false;
  if (!hold.seen_being_made) return clock_.now() < hold.first_seen + kLongestNewsLag;
  return !hold.saved && clock_.now() < hold.first_seen + kLongestMaking;
}

std::vector<Mark*> Marks::settle(bool all_heard, size_t zones) {
  set_outlook({Goal{copies_, zones >= 2 && copies_ >= 2 ? 2U : 0U}, all_heard});
  for (auto* waiting : {&being_made_, &awaited_}) {
    for (; !waiting->empty() && waiting->front().first <= clock_.now(); waiting->pop_front()) {
      const Mark* mark = find(waiting->front().second);
      if (mark != nullptr && std::ranges::any_of(mark->holds, &KnownHold::being_made))
        change(mark->id);
    }
  }
  std::vector<Mark*> changed = take_changed();
  for (Mark* mark : changed) {
    for (KnownHold& hold : mark->holds) hold.being_made = hold.being_made && may_get_copies(hold);
    note_bad_packs(*mark);
    const bool was_doubted = was_unvouched(*mark);
    refile(*mark);
    if (is_empty(*mark)) to_forget_.emplace_back(clock_.now() + tombstone_recency_, mark->id);
    // However new it looks, its report may be older than its purge.
    if (is_unvouched(*mark) && !was_doubted) doubt(mark->id);
    if (is_beyond_doubt(*mark)) doubts_.erase(mark->id);
  }
  return changed;
}

std::vector<format::Tombstone> Marks::missed_by(Recorder& recorder, size_t limit) const {
  std::vector<format::Tombstone> missed;
  for (auto id = recorder.unaware.begin(); id != recorder.unaware.end() && missed.size() < limit;) {
    const Mark* mark = find(*id);
    const size_t before = missed.size();
    if (mark != nullptr) add_missed(*mark, recorder, missed);
    id = missed.size() == before ? recorder.unaware.erase(id) : std::next(id);
  }
  return missed;
}

}  // namespace tickrec::gateway
