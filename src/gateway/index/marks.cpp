#include "gateway/index/marks.hpp"

#include <utf8proc.h>

#include <algorithm>

#include "format/window.hpp"
#include "gateway/index/timing.hpp"
#include "protocol/cluster_facts.hpp"

namespace tickrec::gateway {
namespace {

Copy::Condition condition_of(const protocol::HoldEntry& entry) {
  if (entry.damaged()) return Copy::Condition::kDamaged;
  return entry.leaving() ? Copy::Condition::kLeaving : Copy::Condition::kWhole;
}

KnownHold known_hold(const protocol::HoldEntry& entry, os::Time now) {
  KnownHold hold;
  hold.first_seen = now;
  hold.id = HoldId(entry.hold().id());
  hold.purpose = entry.hold().purpose();
  hold.guaranteed = format::to_range(entry.hold().steps());
  hold.steps = format::window_of(entry.hold());
  hold.asked = format::to_range(entry.hold().asked());
  hold.shortened = entry.hold().shortened();
  hold.bytes = entry.bytes();
  return hold;
}

std::string words_of(const Mark& mark) {
  std::string words;
  const auto add = [&](std::string_view text) { (words += text) += '\n'; };
  add(mark.info.note());
  add(mark.info.tester());
  add(mark.session.room());
  add(mark.session.map());
  for (const std::string& tag : mark.info.tags()) add(tag);
  std::set<std::string_view> keys;
  for (auto fact = mark.facts.rbegin(); fact != mark.facts.rend(); ++fact) {
    // What workers say has a filter of its own.
    const std::string& key = fact->record.key();
    if (!fact->is_repeat && !key.starts_with("proof") && keys.insert(key).second)
      add(fact->record.value());
  }
  return fold_case(std::move(words));
}

// Removes the recorder's copies that are `unwanted`, and the mark from its list if none is left.
template <typename Predicate>
void remove_copies(Mark& mark, Recorder& recorder, Predicate unwanted) {
  bool any_left = false;
  mark.for_each_replicated([&](Replicated& stored) {
    std::erase_if(stored.copies, [&](const Copy& copy) {
      return copy.recorder == &recorder && unwanted(stored, copy);
    });
    any_left = any_left || stored.copy_on(recorder) != nullptr;
  });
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
  return mark.holds.empty() && mark.tombstones.empty() && mark.facts.empty();
}

// A recorder keeps a mark's facts until it has the release.
void add_missed(const Mark& mark, const Recorder& recorder,
                std::vector<format::Tombstone>& missed) {
  const auto is_here = [&](const Replicated& stored) {
    return stored.copy_on(recorder) != nullptr;
  };
  for (const KnownTombstone& tombstone : mark.tombstones) {
    const auto ends_copy = [&](const KnownHold& hold) {
      return is_here(hold) && mark.ending(hold.id) == &tombstone.record;
    };
    const bool ends_facts = tombstone.record.hold().empty() && !is_here(tombstone) &&
                            std::ranges::any_of(mark.facts, is_here);
    if (ends_facts || std::ranges::any_of(mark.holds, ends_copy))
      missed.push_back(tombstone.record);
  }
}

}  // namespace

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

void Marks::describe(Mark& mark, const format::Hold& hold) {
  if (!mark.info.id().empty() && !std::exchange(mark.is_known_only_by_note, false)) return;
  mark.info = hold.mark();
  mark.session = hold.session();
  by_session_[session_of(mark)].insert(&mark);
  mark.words = words_of(mark);
}

void Marks::put_lost(Mark& mark, const format::Hold& window) {
  if (!mark_of_hold_.try_emplace(HoldId(window.id()), mark.id).second) return;
  if (mark.info.id().empty()) {
    describe(mark, window);
    mark.is_known_only_by_note = true;
  }
  protocol::HoldEntry entry;
  *entry.mutable_hold() = window;
  mark.holds.push_back(known_hold(entry, clock_.now()));
  mark.holds.back().lost_a_copy = true;
  mark.suspect = true;
  end_holds(mark);
}

void Marks::put(Recorder& recorder, const protocol::HoldEntry& entry) {
  const HoldId id(entry.hold().id());
  Mark& mark = change(MarkId(entry.hold().mark().id()), &recorder);
  describe(mark, entry.hold());
  auto hold = std::ranges::find(mark.holds, id, &KnownHold::id);
  if (hold == mark.holds.end()) {
    hold = mark.holds.insert(hold, known_hold(entry, clock_.now()));
    hold->from_listing = !recorder.listed;
    // A first report may have waited for this gateway to start, so the second may bring old news.
    const bool recent = recorder.listed && recorder.reports >= 2;
    // The mark has only just been made. Its other holds may come even after its release.
    if (hold->purpose == format::Hold::WINDOW && recent && !entry.second_hand())
      mark.vouched = true;
    mark.suspect = mark.suspect || !recent || entry.second_hand();
    hold->being_made = !hold->is_window() && recent && !entry.second_hand();
    if (hold->being_made) being_made_.emplace_back(hold->first_seen + kLongestMaking, mark.id);
    mark_of_hold_[id] = mark.id;
  }
  if (entry.has_age_ms())
    hold->made = std::max(hold->made, std::optional(time_before(clock_.now(), entry.age_ms())));
  hold->bytes = std::max(hold->bytes, entry.bytes());  // A note of its loss does not say.
  if (hold->shortened.empty()) hold->shortened = entry.hold().shortened();
  hold->put(recorder, clock_.now(), condition_of(entry));
  end_holds(mark);
}

void Marks::drop(Recorder& recorder, const HoldId& hold) {
  const auto owner = mark_of_hold_.find(hold);
  if (owner == mark_of_hold_.end()) return;
  Mark& mark = change(owner->second, nullptr);
  mark.suspect = true;
  const Replicated* dropped = &*std::ranges::find(mark.holds, hold, &KnownHold::id);
  remove_copies(mark, recorder,
                [&](const Replicated& stored, const Copy&) { return &stored == dropped; });
}

KnownTombstone& Marks::find_or_add(Mark& mark, const format::Tombstone& tombstone) {
  auto known = std::ranges::find_if(mark.tombstones, [&](const KnownTombstone& other) {
    return other.record.hold() == tombstone.hold();
  });
  if (known == mark.tombstones.end()) {
    if (mark.tombstones.empty())
      to_forget_.emplace_back(clock_.now() + tombstone_recency_, mark.id);
    return mark.tombstones.emplace_back(KnownTombstone{{.first_seen = clock_.now()}, tombstone});
  }
  // If two people released it, every gateway names the first.
  if (tombstone.unix_ms() < known->record.unix_ms()) known->record = tombstone;
  return *known;
}

void Marks::put(Recorder* recorder, const format::Tombstone& tombstone) {
  Mark& mark = change(MarkId(tombstone.mark()), recorder);
  if (tombstone.hold().empty() && mark.release() == nullptr) released_.ids.push_back(mark.id);
  KnownTombstone& known = find_or_add(mark, tombstone);
  if (recorder != nullptr) known.put(*recorder, clock_.now());
  end_holds(mark);
}

void Marks::put_archived(const format::Tombstone& tombstone) {
  Mark& mark = change(MarkId(tombstone.mark()), nullptr);
  const size_t before = mark.tombstones.size();
  KnownTombstone& known = find_or_add(mark, tombstone);
  if (mark.tombstones.size() == before) return;
  known.archived = true;
  if (tombstone.hold().empty() && forgotten_releases_ > 0) --forgotten_releases_;
  end_holds(mark);
}

void Marks::put(Recorder* recorder, const format::Fact& fact) {
  Mark& mark = change(MarkId(fact.mark()), recorder);
  const auto rank = [](const format::Fact& of) {
    return std::pair(of.counter(), BytesView(of.id()));
  };
  auto known = std::ranges::lower_bound(mark.facts, rank(fact), {},
                                        [&](const KnownFact& other) { return rank(other.record); });
  if (known == mark.facts.end() || rank(known->record) != rank(fact)) {
    known = mark.facts.insert(known, {{.first_seen = clock_.now()}, fact});
    for (KnownFact& other : mark.facts) {
      known->is_repeat = known->is_repeat || protocol::repeats(fact, other.record);
      other.is_repeat = other.is_repeat || protocol::repeats(other.record, fact);
    }
    mark.words = words_of(mark);
    if (fact.has_lost()) put_lost(mark, fact.lost());
  }
  if (recorder != nullptr) known->put(*recorder, clock_.now());
  if (recorder != nullptr && mark.release() != nullptr) recorder->unaware.insert(mark.id);
}

void Marks::end_holds(Mark& mark) {
  for (const KnownFact& fact : mark.facts) {
    if (mark.release() == nullptr) break;
    for (const Copy& copy : fact.copies) copy.recorder->unaware.insert(mark.id);
  }
  for (KnownHold& hold : mark.holds) {
    hold.ended = mark.ending(hold.id) != nullptr;
    if (!hold.ended) continue;
    for (const Copy& copy : hold.copies) copy.recorder->unaware.insert(mark.id);
  }
}

void Marks::drop_unlisted(Recorder& recorder) {
  const std::vector<MarkId> ids(recorder.marks.begin(), recorder.marks.end());
  for (const MarkId& id : ids) {
    Mark& mark = change(id, nullptr);
    remove_copies(mark, recorder, [&](Replicated& stored, const Copy& copy) {
      mark.suspect = mark.suspect || copy.listing != recorder.listing;
      stored.lost_a_copy = stored.lost_a_copy || copy.listing != recorder.listing;
      return copy.listing != recorder.listing;
    });
  }
}

void Marks::reassess(const Recorder& recorder) {
  for (const MarkId& id : recorder.marks) change(id, nullptr);
}

void Marks::set_in_touch(Recorder& recorder, bool in_touch) {
  if (!std::exchange(recorder.in_touch, in_touch) || in_touch) return;
  for (const MarkId& id : recorder.marks) change(id, nullptr).suspect = true;
}

// A recorder that is in touch would have been told of any tombstone while that was recent.
void Marks::doubt_unless_witnessed(Mark& mark) {
  bool in_force = false;
  for (const KnownHold& hold : mark.holds) {
    if (hold.ended) continue;
    in_force = true;
    for (const Copy& copy : hold.copies) {
      if (copy.recorder->in_touch) return;
    }
  }
  if (!in_force || std::exchange(mark.doubted, true)) return;
  mark.withheld = !mark.state || !heard_enough_;
  doubts_.ids.push_back(mark.id);
}

void Marks::settle_doubts(uint64_t until) {
  for (; doubts_.first < until; doubts_.pop()) {
    const auto found = by_id_.find(doubts_.ids.front());
    if (found == by_id_.end()) continue;
    Mark& mark = *found->second;
    mark.doubted = mark.withheld = false;
    if (mark.state == protocol::MarkSummary::UNREACHABLE) change(mark.id, nullptr);
  }
}

void Marks::forget_old() {
  TICKREC_ASSERT(changed_.empty());
  while (!to_forget_.empty() && to_forget_.front().first <= clock_.now()) {
    const auto found = by_id_.find(to_forget_.front().second);
    to_forget_.pop_front();
    if (found != by_id_.end()) forget_spent(*found->second);
  }
  for (; !released_.ids.empty(); released_.pop()) {
    const Mark* mark = find(released_.ids.front());
    if (mark != nullptr && mark->release() != nullptr) break;
  }
}

// A recorder with no archive cannot be asked later.
bool Marks::is_spent(const Mark& mark, const KnownTombstone& tombstone) const {
  const auto is_ended_by_it = [&](const KnownHold& hold) {
    return tombstone.record.hold().empty() || tombstone.record.hold() == hold.id.view();
  };
  const auto has_archive = [](const Copy& copy) { return copy.recorder->usage.has_archive(); };
  return tombstone.first_seen + tombstone_recency_ <= clock_.now() && mark.readers.expired() &&
         std::ranges::none_of(mark.holds, is_ended_by_it) &&
         std::ranges::all_of(tombstone.copies, has_archive);
}

void Marks::forget_spent(Mark& mark) {
  const MarkId id = mark.id;
  std::set<Recorder*> recorders;
  mark.for_each_replicated([&](const Replicated& stored) {
    for (const Copy& copy : stored.copies) recorders.insert(copy.recorder);
  });
  const bool was_released = mark.release() != nullptr;
  const auto spent = [&](const KnownTombstone& tombstone) { return is_spent(mark, tombstone); };
  if (std::erase_if(mark.tombstones, spent) > 0) has_forgotten_ = true;
  if (was_released && mark.release() == nullptr) {
    ++forgotten_releases_;
    mark.tombstones.clear();
    mark.facts.clear();
  }
  for (Recorder* recorder : recorders)
    remove_copies(mark, *recorder, [](const Replicated&, const Copy&) { return false; });

  if (is_empty(mark) && mark.readers.expired()) {
    if (mark.state) --counts_.at(*mark.state);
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

std::vector<Mark*> Marks::settle(bool all_heard, bool has_old_tombstones) {
  if (std::exchange(all_heard_, all_heard) != all_heard) {
    for (const MarkId& id : std::exchange(without_copies_, {})) change(id, nullptr);
  }
  for (; !being_made_.empty() && being_made_.front().first <= clock_.now();
       being_made_.pop_front()) {
    const Mark* mark = find(being_made_.front().second);
    if (mark != nullptr && std::ranges::any_of(mark->holds, &KnownHold::being_made))
      change(mark->id, nullptr);
  }
  for (Mark* changed : changed_) {
    Mark& mark = *changed;
    mark.changed = false;
    for (KnownHold& hold : mark.holds) {
      hold.being_made = hold.being_made && hold.copies.size() < copies_ && !hold.lost_a_copy &&
                        clock_.now() < hold.first_seen + kLongestMaking;
    }
    // A window with no copy stays, so that its mark is reported as lost and never as unknown.
    std::erase_if(mark.holds, [&](const KnownHold& hold) {
      const bool over = hold.copies.empty() && (hold.ended || !hold.is_window());
      if (over) mark_of_hold_.erase(hold.id);
      return over;
    });
    if (std::exchange(mark.suspect, false)) doubt_unless_witnessed(mark);
    if (is_empty(mark)) to_forget_.emplace_back(clock_.now() + tombstone_recency_, mark.id);
    if (mark.state) --counts_.at(*mark.state);
    const bool was_listed = is_listed(mark);
    mark.state = mark.assess(copies_);
    if (!was_listed && is_listed(mark)) by_age_[{mark.info.made_unix_ms(), mark.id}] = &mark;
    if (was_listed && !is_listed(mark)) by_age_.erase({mark.info.made_unix_ms(), mark.id});
    // Repair may have put a copy on a recorder that has not been heard since.
    if (mark.state == protocol::MarkSummary::LOST) {
      without_copies_.insert(mark.id);
      if (!all_heard || (mark.doubted && has_old_tombstones))
        mark.state = protocol::MarkSummary::UNREACHABLE;
    }
    if (mark.state) ++counts_.at(*mark.state);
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
