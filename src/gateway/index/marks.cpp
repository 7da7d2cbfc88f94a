#include "gateway/index/marks.hpp"

#include <utf8proc.h>

#include <algorithm>
#include <ranges>

#include "format/window.hpp"
#include "gateway/index/mark_window.hpp"
#include "gateway/index/packs.hpp"
#include "gateway/index/timing.hpp"
#include "ledger/rows.hpp"
#include "protocol/crash_stack.hpp"
#include "protocol/edit_keys.hpp"
#include "protocol/mark_tags.hpp"

namespace tickrec::gateway {
namespace {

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

std::string words_of(const Mark& mark) {
  std::string words;
  const auto add = [&](std::string_view text) { (words += text) += '\n'; };
  add(mark.info.note());
  add(mark.info.tester());
  add(mark.session.room());
  add(mark.session.map());
  for (const std::string& tag : protocol::tags_of(mark.info, mark.fact(protocol::kTagEditsKey)))
    add(tag);
  if (!mark.info.backtrace().empty()) {
    const ledger::EditRow* const lines = mark.winning_edit(protocol::kStackKey);
    const protocol::Stack stack = protocol::stack_of(mark.info, lines ? lines->value() : "");
    for (const protocol::StackFrame& frame : stack) {
      add(frame.function);
      if (!frame.file.empty()) add(fmt::format("{}:{}", frame.file, frame.line));
    }
    if (stack.empty()) add(mark.info.backtrace());  // It is the reason that the game gave.
  }
  std::set<std::string_view> keys;
  for (const KnownEdit& edit : mark.edits | std::views::reverse) {
    // What workers say has a filter of its own.
    const std::string& key = edit.row.key();
    if (!ledger::is_proof_key(key) && protocol::is_searched_key(key) && keys.insert(key).second)
      add(edit.row.value());
  }
  return fold_case(std::move(words));
}

// Removes the recorder's copies that are `unwanted`, and the mark from its list if none is left.
template <typename Predicate>
void remove_copies(Mark& mark, Recorder& recorder, Predicate unwanted) {
  bool any_left = false;
  for (KnownHold& hold : mark.holds) {
    std::erase_if(hold.copies, [&](const Copy& copy) {
      return copy.recorder == &recorder && unwanted(hold, copy);
    });
    any_left = any_left || hold.copy_on(recorder) != nullptr;
  }
  if (!any_left) recorder.marks.erase(mark.id);
}

bool is_listed(const Mark& mark) {
  return mark.state && mark.state != protocol::MarkSummary::RELEASED;
}

// Zeros, if the hold did not name one.
SessionId session_of(const Mark& mark) {
  return mark.session.id().size() == SessionId::kSize ? SessionId(mark.session.id()) : SessionId();
}

bool is_empty(const Mark& mark) {
  return mark.holds.empty() && mark.tombstones.empty() && mark.edits.empty() && !mark.standing &&
         !mark.binning;
}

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

void drop_standing(Mark& mark) {
  mark.standing.reset();
  for (KnownHold& hold : mark.holds) hold.enrolled = false;
}

}  // namespace

bool is_beyond_doubt(const Mark& mark) {
  const auto is_unknown_to_ledger = [](const KnownHold& hold) {
    return hold.is_window() && !hold.ended && !hold.enrolled;
  };
  return mark.standing && mark.purge() == nullptr &&
         std::ranges::none_of(mark.holds, is_unknown_to_ledger);
}

std::string fold_case(std::string text) {
  for (char& letter : text) {
    if (letter >= 'A' && letter <= 'Z') letter += 'a' - 'A';
  }
  if (std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; })) return text;
  utf8proc_uint8_t* folded = nullptr;
  const auto size =
      utf8proc_map(reinterpret_cast<const utf8proc_uint8_t*>(text.data()), std::ssize(text),
                   &folded, static_cast<utf8proc_option_t>(UTF8PROC_CASEFOLD | UTF8PROC_COMPOSE));
  if (size >= 0) text.assign(folded, folded + size);  // Or else it is not UTF-8.
  std::free(folded);
  return text;
}

Mark& Marks::change(const MarkId& id, Recorder* recorder) {
  Mark*& mark = by_id_[id];
  if (mark == nullptr) {
    mark = &(marks_[id] = {.id = id, .place = unordered_.size()});
    unordered_.push_back(mark);
  }
  if (!std::exchange(mark->changed, true)) changed_.push_back(mark);
  if (recorder != nullptr) recorder->marks.insert(id);
  return *mark;
}

void Marks::describe(Mark& mark, const format::MarkInfo& info, const format::SessionInfo& session) {
  mark.info = info;
  mark.session = session;
  by_session_[session_of(mark)].insert(&mark);
  mark.words = words_of(mark);
}

void Marks::put(Recorder& recorder, const protocol::HoldEntry& entry) {
  const HoldId id(entry.hold().id());
  const format::MarkInfo& info = entry.hold().mark();
  Mark& mark = change(MarkId(info.id()), &recorder);
  if (mark.info.id().empty()) describe(mark, info, entry.hold().session());
  if (std::exchange(mark.is_abridged, false)) {
    mark.info.set_backtrace(info.backtrace());
    mark.info.set_obstacle(info.obstacle());
    if (!info.backtrace().empty()) mark.words = words_of(mark);
  }
  // No recorder may have these any more.
  for (const format::Packing::Covered& covered : entry.hold().packing().holds()) {
    const HoldId covered_id(covered.hold().id());
    auto hold = std::ranges::find(mark.holds, covered_id, &KnownHold::id);
    if (hold == mark.holds.end()) {
      hold = mark.holds.insert(hold, known_hold(covered.hold(), clock_.now()));
      hold->from_listing = true;
      mark_of_hold_[covered_id] = mark.id;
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
    mark_of_hold_[id] = mark.id;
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

void Marks::drop(Recorder& recorder, const HoldId& hold) {
  const auto owner = mark_of_hold_.find(hold);
  if (owner == mark_of_hold_.end()) return;
  remove_copies(change(owner->second, nullptr), recorder,
                [&](const KnownHold& known, const Copy&) { return known.id == hold; });
}

bool Marks::set_saved(const HoldId& id) {
  const auto owner = mark_of_hold_.find(id);
  if (owner == mark_of_hold_.end()) return false;
  KnownHold& hold = *std::ranges::find(change(owner->second, nullptr).holds, id, &KnownHold::id);
  hold.saved = hold.is_window();
  return true;
}

void Marks::put(const format::Tombstone& tombstone, bool in_ledger) {
  Mark& mark = change(MarkId(tombstone.mark()), nullptr);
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
  Mark& mark = change(id, nullptr);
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
    auto hold = std::ranges::find(mark.holds, id, &KnownHold::id);
    if (hold == mark.holds.end()) {
      hold = mark.holds.insert(hold, known_hold(window.hold(), clock_.now()));
      hold->from_listing = is_loading_;
      // Another gateway has heard its holders first.
      hold->being_made = !is_loading_;
      if (hold->being_made) awaited_.emplace_back(clock_.now() + kLongestNewsLag, mark.id);
      mark_of_hold_[id] = mark.id;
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
  mark.words = words_of(mark);
}

void Marks::put(const format::Fact& fact) {
  const MarkId id(fact.mark());
  if (id == MarkId() || fact.has_lost()) return;
  Mark& mark = change(id, nullptr);
  const Bytes key = ledger::edits_prefix(id) + ledger::rank_of(fact);
  if (std::ranges::count(mark.edits, key, &KnownEdit::key) > 0) return;
  put_edit(mark, key, ledger::edit_in(fact).SerializeAsString());
  for (KnownEdit& edit : mark.edits) edit.is_unimported = edit.is_unimported || edit.key == key;
}

void Marks::drop_unimported() {
  for (Mark* mark : unordered_) {
    if (std::erase_if(mark->edits, std::mem_fn(&KnownEdit::is_unimported)) > 0)
      change(mark->id, nullptr).words = words_of(*mark);
  }
}

void Marks::put_row(BytesView key, std::optional<BytesView> value) {
  Mark& mark = change(ledger::mark_in(key), nullptr);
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
}

void Marks::end_snapshot() {
  is_loading_ = false;
  const auto is_old = [this](const auto& row) { return row.snapshot != snapshot_; };
  const auto is_gone = [&](const KnownEdit& edit) { return is_old(edit) && !edit.is_unimported; };
  for (Mark* mark : unordered_) {
    if (std::erase_if(mark->edits, is_gone) > 0) change(mark->id, nullptr).words = words_of(*mark);
    if (mark->binning && is_old(*mark->binning)) change(mark->id, nullptr).binning.reset();
    if (mark->standing && is_old(*mark->standing)) drop_standing(change(mark->id, nullptr));
    if (!mark->standing) doubt(mark->id);
  }
}

void Marks::drop_unlisted(Recorder& recorder) {
  const std::vector<MarkId> ids(recorder.marks.begin(), recorder.marks.end());
  for (const MarkId& id : ids) {
    Mark& mark = change(id, nullptr);
    remove_copies(mark, recorder, [&](Replicated& stored, const Copy& copy) {
      stored.lost_a_copy = stored.lost_a_copy || copy.listing != recorder.listing;
      return copy.listing != recorder.listing;
    });
  }
}

void Marks::reassess(const Recorder& recorder) {
  for (const MarkId& id : recorder.marks) change(id, nullptr);
}

void Marks::forget_old() {
  TICKREC_ASSERT(changed_.empty());
  while (!to_forget_.empty() && to_forget_.front().first <= clock_.now()) {
    const auto found = by_id_.find(to_forget_.front().second);
    to_forget_.pop_front();
    if (found != by_id_.end()) forget_spent(*found->second);
  }
}

bool Marks::is_spent(const Mark& mark, const KnownTombstone& tombstone) const {
  const auto is_ended_by_it = [&](const KnownHold& hold) {
    return tombstone.record.hold().empty() || tombstone.record.hold() == hold.id.view();
  };
  return tombstone.first_seen + tombstone_recency_ <= clock_.now() && mark.readers.expired() &&
         std::ranges::none_of(mark.holds, is_ended_by_it);
}

void Marks::forget_spent(Mark& mark) {
  const MarkId id = mark.id;
  std::erase_if(mark.tombstones,
                [&](const KnownTombstone& tombstone) { return is_spent(mark, tombstone); });
  if (is_empty(mark) && mark.readers.expired()) {
    if (mark.state) --counts_.at(*mark.state);
    if (mark.counts_as_purged) --purged_;
    if (const auto others = by_session_.find(session_of(mark)); others != by_session_.end()) {
      others->second.erase(&mark);
      if (others->second.empty()) by_session_.erase(others);
    }
    without_copies_.erase(id);
    unordered_.back()->place = mark.place;
    unordered_.at(mark.place) = unordered_.back();
    unordered_.pop_back();
    by_id_.erase(id);
    marks_.erase(id);
  } else if (is_empty(mark) || !mark.tombstones.empty()) {
    to_forget_.emplace_back(clock_.now() + tombstone_recency_, id);
  }
}

bool Marks::may_get_copies(const KnownHold& hold) const {
  if (hold.copies.size() >= copies_ || hold.lost_a_copy) return false;
  if (!hold.seen_being_made) return clock_.now() < hold.first_seen + kLongestNewsLag;
  return !hold.saved && clock_.now() < hold.first_seen + kLongestMaking;
}

std::vector<Mark*> Marks::settle(bool all_heard, size_t zones) {
  const Goal goal = Goal{copies_, zones >= 2 && copies_ >= 2 ? 2U : 0U};
  if (std::exchange(zones_needed_, goal.zones) != goal.zones) {
    for (const Mark* mark : unordered_) change(mark->id, nullptr);
  }
  if (std::exchange(all_heard_, all_heard) != all_heard) {
    for (const MarkId& id : std::exchange(without_copies_, {})) change(id, nullptr);
  }
  for (auto* waiting : {&being_made_, &awaited_}) {
    for (; !waiting->empty() && waiting->front().first <= clock_.now(); waiting->pop_front()) {
      const Mark* mark = find(waiting->front().second);
      if (mark != nullptr && std::ranges::any_of(mark->holds, &KnownHold::being_made))
        change(mark->id, nullptr);
    }
  }
  for (Mark* changed : changed_) {
    Mark& mark = *changed;
    mark.changed = false;
    note_bad_packs(mark);
    link_packs(mark, copies_);
    const bool has_enrolled_window = std::ranges::any_of(mark.holds, [](const KnownHold& hold) {
      return hold.enrolled && !hold.ended && reach_of(hold) == protocol::MarkSummary::HELD;
    });
    for (KnownHold& hold : mark.holds) {
      hold.being_made = hold.being_made && may_get_copies(hold);
      hold.has_stand_in = has_enrolled_window;
    }
    // A saved window stays with no copy, so that its mark is reported as lost and never as unknown.
    std::erase_if(mark.holds, [&](const KnownHold& hold) {
      const bool over = hold.copies.empty() && !hold.enrolled && (hold.ended || !hold.saved);
      if (over) mark_of_hold_.erase(hold.id);
      return over;
    });
    if (is_empty(mark)) to_forget_.emplace_back(clock_.now() + tombstone_recency_, mark.id);
    if (mark.state) --counts_.at(*mark.state);
    if (mark.counts_as_purged) --purged_;
    const bool was_listed = is_listed(mark);
    mark.state = mark.assess(goal);
    if (!was_listed && is_listed(mark)) by_age_[{mark.info.made_unix_ms(), mark.id}] = &mark;
    if (was_listed && !is_listed(mark)) by_age_.erase({mark.info.made_unix_ms(), mark.id});
    // Repair may have put a copy on a recorder that has not been heard since.
    if (mark.state == protocol::MarkSummary::LOST) {
      without_copies_.insert(mark.id);
      if (!all_heard) mark.state = protocol::MarkSummary::UNREACHABLE;
    }
    mark.counts_as_purged = mark.purge() != nullptr;
    if (mark.counts_as_purged) ++purged_;
    if (mark.state) ++counts_.at(*mark.state);
    if (mark.is_out_of_reach) --out_of_reach_;
    mark.is_out_of_reach =
        mark.state == protocol::MarkSummary::UNREACHABLE || has_steps_out_of_reach(mark);
    if (mark.is_out_of_reach) ++out_of_reach_;
    if (!mark.state || mark.counts_as_purged || is_beyond_doubt(mark)) {
      unvouched_.erase(mark.id);
    } else if (unvouched_.insert(mark.id).second) {
      doubt(mark.id);  // However new it looks, its report may be older than its purge.
    }
  }
  return std::exchange(changed_, {});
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

const Mark* Marks::find(const MarkId& id) const {
  const auto at = by_id_.find(id);
  return at == by_id_.end() ? nullptr : at->second;
}

}  // namespace tickrec::gateway
